// A search that is not thread-safe, and can crash on request. Each leaf of its binary tree adds its index to
// the result, to an accumulator and to the solution file. The tasks of one level are spawned with keys.
#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <lifeline/lifeline.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;

volatile std::uint64_t static_index = 0;
std::uint64_t modulus = 1;  ///< make_search sets it, and `combine` needs it.
std::atomic<std::uint64_t> combine_scratch = 0;
std::atomic<bool> is_tick_requested = false;

bool has_tick_thread = false;
bool has_index_file = false;
constexpr int index_descriptor = 900;

void start_tick_thread() {
  has_tick_thread = true;
  std::thread([] {
    while (true) {
      is_tick_requested.wait(false);
      is_tick_requested = false;
      is_tick_requested.notify_all();
    }
  }).detach();
}

void open_index_file() {
  const int descriptor = ::open("/proc/self/exe", O_RDONLY);
  has_index_file = ::dup3(descriptor, index_descriptor, O_CLOEXEC) >= 0;
  ::close(descriptor);
}

struct ProcessSearch {
  static constexpr bool is_thread_safe = false;
  static constexpr bool emits_solutions = true;
  static constexpr std::uint32_t keyed_level = 6;

  std::uint32_t depth = 0;
  std::uint32_t leaf_us = 0;
  bool uses_objects = false;
  bool starts_thread = false;
  bool opens_file = false;
  bool prints_leaves = false;
  std::string fault;
  std::string fault_site = "task";
  std::uint64_t fault_leaf = 0;
  std::uint32_t fault_count = 1000;
  std::string fault_path;

  struct Task {
    std::uint32_t level = 0;
    std::uint64_t index = 0;

    [[nodiscard]] std::uint64_t get_priority() const { return index << (40 - level); }
  };

  struct Result {
    std::uint64_t leaf_count = 0;
    std::uint64_t index_sum = 0;

    void combine(const Result& other) {
      static const bool uses_scratch = std::getenv("COMBINE_SCRATCH") != nullptr;
      if (uses_scratch) {
        combine_scratch = other.leaf_count;
        std::this_thread::sleep_for(other.leaf_count > 1 ? 20ms : 0ms);
      }
      leaf_count += uses_scratch ? combine_scratch.load() : other.leaf_count;
      index_sum = (index_sum + other.index_sum) % modulus;
    }
  };

  struct Report {
    Result sums;
    std::uint64_t accumulated_sum;
    std::int64_t max_index;
  };

  struct Round {
    lifeline::GlobalRef<lifeline::Constant<std::uint64_t>> factor;
  };

  static auto get_accumulator() { return lifeline::GlobalRef<lifeline::Accumulator<std::uint64_t>>("sum"); }
  static auto get_record() { return lifeline::GlobalRef<lifeline::MaximumRecord<std::int64_t, int>>("max"); }

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("depth", "Of the tree", depth, keyed_level, 40);
    arguments.add("--leaf-us", "The duration of a leaf", leaf_us);
    arguments.add_flag("--objects", "Each leaf also uses a record, a table and a constant", uses_objects);
    arguments.add_flag("--thread", "The leaves need a thread that make_search starts", starts_thread);
    arguments.add_flag("--file", "The leaves seek in a file that make_search opens", opens_file);
    arguments.add_flag("--print", "Each leaf prints its index", prints_leaves);
    arguments.add("--fault", "segv, abort, exit, kill, bad_alloc, throw, hang or child", fault);
    arguments.add("--fault-site", "task, make_search, set_up or report", fault_site);
    arguments.add("--fault-leaf", "The index of the task's leaf", fault_leaf);
    arguments.add("--fault-count", "How often the fault occurs", fault_count);
    arguments.add("--fault-path", "Each fault writes its pid to this path with a number", fault_path);
  }

  [[nodiscard]] ProcessSearch make_search() const {
    cause_fault("make_search");
    modulus = UINT64_MAX;
    if (starts_thread) {
      start_tick_thread();
    }
    if (opens_file) {
      open_index_file();
    }
    return *this;
  }

  static auto get_derived_data() { return std::tie(modulus, has_tick_thread, has_index_file); }

  Round set_up(lifeline::SetupContext& context) const {
    const Round round{{context, 3}};
    cause_fault("set_up");
    return round;
  }

  static Task make_root() { return {}; }

  void execute(const Task& task, lifeline::Context<ProcessSearch>& context) const {
    if (task.level == depth) {
      return visit_leaf(task.index, context);
    }
    for (const std::uint64_t index : {(2 * task.index) + 1, 2 * task.index}) {
      const Task child{task.level + 1, index};
      child.level == keyed_level ? context.spawn_unique(index, child) : context.spawn(child);
    }
  }

  Report report(const Result& result, lifeline::SetupContext& context) const {
    cause_fault("report");
    return {result, get_accumulator().read(context),
            uses_objects ? get_record().read(context).value.value() : -1};
  }

  void visit_leaf(std::uint64_t index, lifeline::Context<ProcessSearch>& context) const {
    static_index = index;
    if (has_index_file) {
      ::lseek(index_descriptor, static_cast<off_t>(index), SEEK_SET);
    }
    for (const auto end_time = std::chrono::steady_clock::now() + (leaf_us * 1us);
         leaf_us > 0 && std::chrono::steady_clock::now() < end_time;) {
    }
    if (has_index_file) {
      static_index = ::lseek(index_descriptor, 0, SEEK_CUR);
    }
    if (has_tick_thread) {
      is_tick_requested = true;
      is_tick_requested.notify_all();
      is_tick_requested.wait(true);
    }
    if (uses_objects) {
      use_objects(index, context);
    }
    if (prints_leaves) {
      std::printf("leaf %lu\n", index);
    }
    context.add({1, static_index});
    get_accumulator().add(context, index);
    context.emit(index);
    if (index == fault_leaf) {
      cause_fault("task");
    }
  }

  void use_objects(std::uint64_t index, lifeline::Context<ProcessSearch>& context) const {
    const auto value = static_cast<std::int64_t>(index);
    if (value > get_record().get_cached_bound(context)) {
      get_record().propose(context, value, 0);
      if (get_record().get_cached_bound(context) < value) {
        throw std::logic_error("the cached bound lacks the worker's own proposal");
      }
    }
    if (index % 64 == fault_leaf % 64) {
      const std::uint64_t product = context.get_round().factor.get_value(context) * index;
      const auto entry = lifeline::GlobalRef<lifeline::Table<std::uint64_t, std::uint64_t>>("products")
                             .get_or_insert_async(context, index, product);
      while (!entry.is_ready()) {
        std::this_thread::sleep_for(100us);
      }
      if (entry.get_result() != 3 * index) {
        throw std::logic_error("a table entry or the constant is wrong");
      }
    }
  }

  [[nodiscard]] bool claim_fault() const {
    for (std::uint32_t number = 0; number < fault_count; ++number) {
      const std::string path = fault_path + std::to_string(number);
      if (const int descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600); descriptor >= 0) {
        ::dprintf(descriptor, "%d\n", ::getpid());
        ::close(descriptor);
        return true;
      }
    }
    return false;
  }

  [[gnu::noinline]] void cause_fault(std::string_view site) const {
    if (fault.empty() || site != fault_site || !claim_fault()) {
      return;
    }
    if (fault == "segv" || fault == "abort") {
      std::ignore = std::raise(fault == "segv" ? SIGSEGV : SIGABRT);
    } else if (fault == "exit") {
      std::exit(0);
    } else if (fault == "kill") {  // From another process, like the kernel's out-of-memory killer.
      std::ignore = std::system(("kill -9 " + std::to_string(::getpid())).c_str());
    } else if (fault == "bad_alloc") {
      throw std::bad_alloc();
    } else if (fault == "throw") {
      throw std::runtime_error("the requested exception");
    } else if (fault == "child") {
      std::ignore = std::system("sleep 600");
    }
    while (fault == "hang") {
      ::pause();
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  if (std::getenv("THREAD_IN_MAIN") != nullptr) {
    start_tick_thread();
  }
  if (std::getenv("FILE_IN_MAIN") != nullptr) {
    open_index_file();
  }
  if (std::getenv("FIRST_JOB") != nullptr) {
    const std::array arguments{"process-search", "sequential", "6"};
    lifeline::run_main<ProcessSearch>(arguments.size(), arguments.data());
  }
  return lifeline::run_main<ProcessSearch>(argc, argv);
}
