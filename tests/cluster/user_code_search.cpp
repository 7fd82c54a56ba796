// A binary tree whose user code ends its process, throws or uses its environment, in a chosen way and place.
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <stdexcept>
#include <string>
#include <thread>

#include "lifeline/lifeline.hpp"
#include "lifeline/skeletons.hpp"

namespace {

// A task is an index in a binary heap.
constexpr std::uint32_t leaf_count = 1U << 16U;
constexpr std::uint32_t faulty_leaf = 98765;

std::uint64_t recurse_without_end(const volatile std::uint64_t& depth) {
  const volatile std::uint64_t next_depth = depth + 1;
  return depth == UINT64_MAX ? 0 : recurse_without_end(next_depth) + next_depth;
}

/// Throws unless a forked child that calls `end_child` and then pauses ends with `expected_status`.
void check_forked_child(void (*end_child)(), int expected_status, int signal_number = 0) {
  const pid_t pid = ::fork();
  if (pid == 0) {
    end_child();
    ::pause();
  }
  ::kill(pid, signal_number);
  if (int status = 0; ::waitpid(pid, &status, 0) != pid || (status & ~WCOREFLAG) != expected_status) {
    throw std::runtime_error("a child ended with the wait status " + std::to_string(status));
  }
}

/// Each child exits with the code in its variable STATUS.
void check_exec_in_children() {
  constexpr const char* script = "exit ${STATUS:-3}";
  static const std::array<const char*, 4> argument_array{"sh", "-c", script, nullptr};
  static const std::array<const char*, 2> variable_array{"STATUS=4", nullptr};
  static auto* const arguments = const_cast<char* const*>(argument_array.data());
  static auto* const variables = const_cast<char* const*>(variable_array.data());
  check_forked_child([] { ::execl("/bin/sh", "sh", "-c", script, nullptr); }, W_EXITCODE(3, 0));
  check_forked_child([] { ::execlp("sh", "sh", "-c", script, nullptr); }, W_EXITCODE(3, 0));
  check_forked_child([] { ::execv("/bin/sh", arguments); }, W_EXITCODE(3, 0));
  check_forked_child([] { ::execvp("sh", arguments); }, W_EXITCODE(3, 0));
  check_forked_child([] { ::execle("/bin/sh", "sh", "-c", script, nullptr, variables); }, W_EXITCODE(4, 0));
  check_forked_child([] { ::execve("/bin/sh", arguments, variables); }, W_EXITCODE(4, 0));
  check_forked_child([] { ::execvpe("sh", arguments, variables); }, W_EXITCODE(4, 0));
  check_forked_child([] { ::fexecve(::open("/bin/sh", O_RDONLY | O_CLOEXEC), arguments, variables); },
                     W_EXITCODE(4, 0));
  check_forked_child([] { ::_exit(::execvp("missing-program", arguments) == -1 && errno != 0 ? 5 : 6); },
                     W_EXITCODE(5, 0));
}

void check_forked_children() {
  check_exec_in_children();
  check_forked_child([] { std::exit(0); }, 0);
  check_forked_child([] { ::_exit(3); }, W_EXITCODE(3, 0));
  check_forked_child([] { std::quick_exit(4); }, W_EXITCODE(4, 0));
  for (const int signal_number : {SIGTERM, SIGINT, SIGUSR1, SIGPIPE}) {
    check_forked_child([] {}, signal_number, signal_number);
  }
  for (int count = 0; count < 3; ++count) {
    check_forked_child([] { std::abort(); }, SIGABRT);
  }
  if (std::system("kill -PIPE $$") != SIGPIPE || std::system("exit 5") != W_EXITCODE(5, 0)) {
    throw std::runtime_error("a shell ended with another status");
  }
}

[[gnu::noinline]] void use_large_frame() {
  std::array<volatile char, std::size_t{24} << 20U> frame;
  for (std::size_t index = frame.size(); index > 0; index -= 4096) {
    frame[index - 1] = 1;
  }
}

/// Throws if the thread is pinned, before or after a parallel region.
void check_affinity() {
  for (int pass = 0; pass < 2; ++pass) {
    cpu_set_t cpus;
    if (::sched_getaffinity(0, sizeof(cpus), &cpus) != 0 || CPU_COUNT(&cpus) < 2) {
      throw std::runtime_error("the worker is pinned to one CPU");
    }
#ifdef _OPENMP
#pragma omp parallel num_threads(2)
    std::this_thread::yield();
#endif
  }
}

/// Aborts in its destructor, which exit() must not run while other tasks use static objects.
struct StaticTable {
  ~StaticTable() { std::abort(); }
};

}  // namespace

extern "C" [[gnu::noinline]] void cause_fault(const std::string& fault) {
  static const auto* const actions = new std::map<std::string, void (*)()>{
      {"throw", [] { throw std::runtime_error("exception of the leaf"); }},
      {"segfault",
       [] {
         *static_cast<volatile char*>(::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) = 1;
       }},
      {"overflow", [] { static volatile std::uint64_t depth = recurse_without_end(depth); }},
      {"abort", [] { std::abort(); }},
      {"exit",
       [] {
         static const StaticTable table;
         std::exit(0);
       }},
      {"errx", [] { ::errx(0, "the C library calls exit() here"); }},
      {"_exit", [] { ::_exit(0); }},
      {"_Exit", [] { std::_Exit(0); }},
      {"syscall", [] { ::syscall(SYS_exit_group, 0); }},
      {"exec", [] { ::execl("/bin/true", "true", nullptr); }},
      {"execlp", [] { ::execlp("true", "true", nullptr); }},
#ifdef __x86_64__
      {"assembly", [] { asm volatile("mov $231, %eax; xor %edi, %edi; syscall"); }},  // exit_group(0)
#endif
      {"quick_exit", [] { std::quick_exit(0); }},
      {"pthread_exit", [] { ::pthread_exit(nullptr); }},
      {"raise", [] { std::raise(SIGKILL); }},
      {"kill", [] { ::kill(::getpid(), SIGKILL); }},
      {"alarm",
       [] {
         ::ualarm(1000, 0);
         std::this_thread::sleep_for(std::chrono::minutes(1));
       }},
      {"fork", check_forked_children},
      {"large_frame", use_large_frame},
      {"affinity", check_affinity}};
  actions->at(fault)();
  std::this_thread::yield();  // Prevents a tail call, so that a backtrace has this function.
}

namespace {

/// The fault travels with a value, and happens in the user code that handles it at `site`.
struct Fault {
  std::string name;
  std::string site;

  void cause_at(std::string_view current_site) const {
    if (site == current_site) {
      cause_fault(name);
    }
  }
};

bool is_worker_thread() {
  std::string name(16, '\0');
  ::pthread_getname_np(::pthread_self(), name.data(), name.size());
  return name.starts_with("lifeline-worker");
}

struct LeafCount {
  std::uint64_t count = 0;
  Fault fault;

  void combine(const LeafCount& other) {
    count += other.count;
    if (!other.fault.name.empty()) {
      fault = other.fault;
    }
    if (fault.site == "combine" && !is_worker_thread()) {
      fault.cause_at("combine");
    }
  }

  void encode(lifeline::Encoder& encoder) const {
    fault.cause_at("encode");
    encoder.write(count);
    encoder.write(fault);
  }

  void decode(lifeline::Decoder& decoder) {
    decoder.read_into(count);
    decoder.read_into(fault);
    fault.cause_at("decode");
  }

  [[nodiscard]] std::uint64_t report() const {
    fault.cause_at("report");
    return count;
  }
};

struct FaultyObject {
  static constexpr std::string_view name = "faulty_object";
  int value = 0;
};

struct FaultyOperation {
  static constexpr std::string_view name = "faulty_operation";
  static constexpr bool is_idempotent = true;
  Fault fault;

  void apply(FaultyObject& /*object*/) const { fault.cause_at("apply"); }
};

struct Settings {
  Fault fault{.name = "abort", .site = "task"};
  std::string trigger_path;

  void wait_for_trigger() const {
    while (!trigger_path.empty() && !std::filesystem::exists(trigger_path)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  /// Appends each task to the file that TASK_LOG names.
  void visit_task(std::uint32_t index, LeafCount& result) const {
    if (static const char* const log_path = std::getenv("TASK_LOG"); log_path != nullptr) {
      std::ofstream(log_path, std::ios::app) << ::getpid() << ' ' << index << '\n';
    }
    result.count += index >= leaf_count ? 1 : 0;
    if (index == faulty_leaf) {
      wait_for_trigger();
      fault.cause_at("task");
      std::thread([this] { fault.cause_at("thread"); }).join();
      result.fault = fault;
    }
  }
};

struct SimpleSearch {
  struct Task {
    std::uint32_t index;
  };
  struct Round {
    lifeline::GlobalRef<lifeline::Constant<std::vector<int>>> table;
  };
  using Result = LeafCount;

  Settings settings;

  Round set_up(lifeline::SetupContext& context) const {
    if (settings.fault.site == "set_up") {
      settings.wait_for_trigger();
      cause_fault(settings.fault.name);
    }
    return {decltype(Round::table)(context, std::vector{1, 2, 3})};
  }

  [[nodiscard]] static Task make_root() { return {1}; }

  void execute(const Task& task, lifeline::Context<SimpleSearch>& context) const {
    if (task.index < leaf_count) {
      context.spawn({2 * task.index});
      context.spawn({(2 * task.index) + 1});
    }
    Result result;
    settings.visit_task(task.index * context.get_round().table.get_value(context).front(), result);
    if (result.fault.site == "apply") {
      lifeline::GlobalRef<FaultyObject>("object").apply(context, FaultyOperation{result.fault});
    }
    context.add(result);
  }
};

struct BagSearch {
  using Result = LeafCount;

  struct Bag {
    std::vector<std::uint32_t> indices;

    [[nodiscard]] std::size_t size() const { return indices.size(); }
    void merge(Bag other) { indices.insert(indices.end(), other.indices.begin(), other.indices.end()); }

    Bag split() {
      const auto middle = indices.begin() + (std::ssize(indices) / 2);
      Bag share{{indices.begin(), middle}};
      indices.erase(indices.begin(), middle);
      return share;
    }

    std::uint64_t process(const BagSearch& search, lifeline::BagContext<BagSearch>& context) {
      std::uint64_t task_count = 0;
      do {
        const std::uint32_t index = indices.back();
        indices.pop_back();
        search.settings.visit_task(index, context.get_result());
        if (index < leaf_count) {
          indices.insert(indices.end(), {2 * index, (2 * index) + 1});
        }
      } while (!context.should_yield(++task_count) && !indices.empty());
      return task_count;
    }
  };

  Settings settings;

  [[nodiscard]] static Bag make_root_bag() { return {{1}}; }
};

struct Space {
  struct State {
    std::uint32_t index = 1;
    std::uint32_t child_count = 0;
  };
  using Result = LeafCount;

  Settings settings;

  [[nodiscard]] static State make_root() { return {}; }
  void visit(const State& state, Result& result) const { settings.visit_task(state.index, result); }

  static bool make_next_child(State& parent, State& child) {
    child = {.index = (2 * parent.index) + parent.child_count};
    return parent.index < leaf_count && parent.child_count++ < 2;
  }
};

struct Problem {
  Settings settings;
  std::string interface = "simple";

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--fault", "A name in cause_fault()", settings.fault.name);
    arguments.add("--site",
                  "none, task, thread, set_up, make_search, apply, combine, encode, decode or report",
                  settings.fault.site);
    arguments.add("--interface", "simple, bag or skeleton", interface);
    arguments.add("--trigger", "The fault waits for this file", settings.trigger_path);
    if (const char* const name = std::getenv("OPTION_NAME")) {
      arguments.add(name, "Its value replaces --site", settings.fault.site);
    }
  }

  [[nodiscard]] static auto get_derived_data() { return std::tie(); }

  [[nodiscard]] std::variant<SimpleSearch, BagSearch, lifeline::Enumeration<Space>> make_search() const {
    settings.fault.cause_at("make_search");
    if (interface == "bag") {
      return BagSearch{settings};
    }
    if (interface == "skeleton") {
      return lifeline::Enumeration(Space{settings});
    }
    return SimpleSearch{settings};
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<Problem>(argc, argv);
}
