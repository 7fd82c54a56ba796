// One short script of tasks for each regression test that needs no special type of search. The script runs
// once the file `start` exists. All control files are in the working directory.
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <lifeline/lifeline.hpp>
#include <ranges>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
using Integer = std::uint64_t;

constexpr Integer batch_size = 1000;

void wait_for_file(const char* path) {
  while (!std::filesystem::exists(path)) {
    std::this_thread::sleep_for(5ms);
  }
}

/// The first caller writes its pid to the file `blocked`, and returns once the file `release` exists.
void block_first_caller() {
  if (!std::filesystem::exists("blocked")) {
    std::ofstream("blocked") << ::getpid() << '\n';
    wait_for_file("release");
  }
}

/// Like block_first_caller(), but the first caller then throws.
void throw_in_first_execution() {
  if (!std::filesystem::exists("blocked")) {
    block_first_caller();
    throw std::runtime_error("exception of the first execution");
  }
}

/// Decodes as slowly as a `std::set<int>` of 8 MB, without its CPU time and memory.
class SlowWitness {
 public:
  SlowWitness() = default;
  explicit SlowWitness(std::size_t size) : bytes_(size, 'w') {}

  void encode(lifeline::Encoder& encoder) const { encoder.write(bytes_); }
  void decode(lifeline::Decoder& decoder) {
    decoder.read_into(bytes_);
    std::this_thread::sleep_for(bytes_.empty() ? 0ms : 300ms);
  }

 private:
  std::string bytes_;
};

/// Cannot be combined in a process that has the environment variable FAIL_ALLOCATION.
struct FallibleSum {
  Integer sum = 0;

  void add(Integer addend) { sum += addend; }
  void combine(const FallibleSum& other) {
    if (std::getenv("FAIL_ALLOCATION") != nullptr) {  // NOLINT(concurrency-mt-unsafe)
      throw std::bad_alloc();
    }
    sum += other.sum;
  }
};

struct ScriptedSearch {
  enum class Kind : std::uint8_t { root, chain, long_task, queued_task, leaf };

  struct Round {};
  struct Task {
    Kind kind = Kind::root;
    Integer index = 0;
  };
  using Result = Integer;
  using Context = lifeline::Context<ScriptedSearch>;

  std::string script;
  Integer count = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("script", "A name in set_up() or run_root()", script);
    arguments.add("--count", "The number of the script's tasks, objects or threads", count);
  }

  Round set_up(lifeline::SetupContext& context) const {
    if (script == "strict_pruning") {
      lifeline::GlobalRef<lifeline::Register<int>>("best").create(context, 1000);
    } else if (script == "table") {
      fill_table(context);
    } else if (script == "chosen_home") {
      create_large_registers(context);
    }
    return {};
  }

  [[nodiscard]] static Task make_root() { return {}; }

  void execute(const Task& task, Context& context) const {
    switch (task.kind) {
      case Kind::root:
        wait_for_file("start");
        return run_root(context);
      case Kind::chain:
        return task.index > 0 ? context.spawn({Kind::chain, task.index - 1}) : spawn_long_task(context);
      case Kind::long_task:
        return run_long_task(context);
      case Kind::queued_task:
        std::ofstream("queued-task-started") << '\n';
        return;
      case Kind::leaf:
        return run_leaf(task.index, context);
    }
  }

  void run_root(Context& context) const {
    if (script == "visited_table") {
      const lifeline::GlobalRef<lifeline::Table<int, bool>> visited("visited");
      if (!visited.find(context, 0)) {
        visited.get_or_insert(context, 0, true);
        context.add(1);
      }
      block_first_caller();
    } else if (script == "strict_pruning") {
      const lifeline::GlobalRef<lifeline::Register<int>> best("best");
      if (const int cost = 0; cost <= best.read(context)) {
        best.update_min(context, cost);
        context.add(1);
      }
      block_first_caller();
    } else if (script.starts_with("created_register")) {
      prune_by_created_register(context);
      block_first_caller();
    } else if (script == "fallible_add") {
      const lifeline::GlobalRef<lifeline::Accumulator<FallibleSum>> sum("sum");
      sum.create(context, {}, lifeline::Home{static_cast<std::uint32_t>(count)}).add(context, Integer{1});
      context.spawn({Kind::leaf});
    } else if (script == "exception") {
      throw std::runtime_error("exception of the root task");
    } else if (script == "first_execution_throws") {
      throw_in_first_execution();
      wait_for_file("finish");
    } else if (script == "bound_wait") {
      wait_for_bound_of_repetition(context);
    } else if (script == "child_process") {
      context.add(std::system("true") == 0 ? 1 : 0);
    } else if (script == "threads") {
      compute_on_threads();
    } else if (script == "table" || script == "chosen_home") {
      block_first_caller();
    } else if (script.starts_with("long_task_")) {
      context.spawn({Kind::chain, count});  // The short tasks make the worker's batches large.
    } else {
      for (Integer index = count; index > 0; --index) {
        context.spawn({Kind::leaf, index});
      }
    }
  }

  /// Adds 1 unless the register exists.
  void prune_by_created_register(Context& context) const {
    const lifeline::GlobalRef<lifeline::Register<Integer>> best("best");
    constexpr Integer cost = 5;
    try {
      if (best.read(context) <= cost) {
        return;
      }
    } catch (const lifeline::ObjectError&) {
      auto creation = best.create_async(context, cost);
      if (script == "created_register_with_pending_creation") {
        best.update_min(context, cost);
        return context.add(1);
      }
      creation.get_result();
    }
    if (script == "created_register_with_second_creation") {
      lifeline::GlobalRef<lifeline::Register<Integer>>("other").create(context, cost);
    } else if (script == "created_register_with_worse_update") {
      best.update_min(context, cost + 1);
    }
    if (script != "created_register_without_update") {
      best.update_min(context, cost);
    }
    context.add(1);
  }

  /// The first execution returns once it sees the proposal of the second, and the second only after that.
  static void wait_for_bound_of_repetition(Context& context) {
    const lifeline::GlobalRef<lifeline::MaximumRecord<int>> best("best");
    if (std::filesystem::exists("blocked")) {
      wait_for_file("release");
      best.propose(context, 1);
      return context.spawn({Kind::leaf});
    }
    static_cast<void>(best.get_cached_bound(context));
    std::ofstream("blocked") << ::getpid() << '\n';
    while (best.get_cached_bound(context) < 1) {
      std::this_thread::sleep_for(5ms);
    }
    std::ofstream("returned") << '\n';
  }

  void spawn_long_task(Context& context) const {
    if (script.starts_with("long_task_after_add")) {
      lifeline::GlobalRef<lifeline::Accumulator<Integer>>("sum").add(context, 1);
    } else {
      for (Integer index = 0; index < batch_size; ++index) {
        context.spawn({Kind::queued_task});
      }
    }
    context.spawn({Kind::long_task});  // Runs next.
  }

  void run_long_task(Context& context) const {
    if (script == "long_task_with_key") {
      context.spawn_unique(1, {Kind::leaf});
    } else if (script == "long_task_with_proposal") {
      lifeline::GlobalRef<lifeline::MaximumRecord<int>>("best").propose(context, 1);
    } else if (script == "long_task_after_add_adds") {
      lifeline::GlobalRef<lifeline::Accumulator<Integer>>("sum").add(context, 10);
    }
    block_first_caller();
    if (script == "long_task_after_add") {
      lifeline::GlobalRef<lifeline::Accumulator<Integer>>("sum").add(context, 10);
      context.spawn({Kind::leaf});
    }
  }

  void run_leaf(Integer index, Context& context) const {
    if (script == "slow_witness") {
      const lifeline::GlobalRef<lifeline::MaximumRecord<Integer, SlowWitness>> best("best");
      const SlowWitness witness(std::size_t{1} << 20U);
      best.propose(context, index, witness);
      std::this_thread::sleep_for(2s);
    } else if (script == "record_family") {
      for (const Integer key : std::views::iota(index * batch_size, (index + 1) * batch_size)) {
        const lifeline::GlobalRef<lifeline::MinimumRecord<Integer>> record("best", key);
        record.propose(context, key);
      }
    } else if (script == "fallible_add" ? !std::filesystem::exists("release")
                                        : script == "long_task_after_add") {
      std::this_thread::sleep_for(10ms);
      return context.spawn({Kind::leaf});
    } else if (script == "bound_wait" && !std::filesystem::exists("returned")) {
      std::this_thread::sleep_for(10ms);
      return context.spawn({Kind::leaf});
    } else if (script == "timed_adds") {
      std::this_thread::sleep_for(50ms);
      const auto unix_time_ms =
          static_cast<Integer>(std::chrono::system_clock::now().time_since_epoch() / 1ms);
      lifeline::GlobalRef<lifeline::Accumulator<lifeline::Histogram<Integer>>>("add_times_ms")
          .add(context, unix_time_ms);
    }
    context.add(1);
  }

  void fill_table(lifeline::SetupContext& context) const {
    const lifeline::GlobalRef<lifeline::Table<Integer, Integer>> table("values");
    for (Integer begin = 0; begin < count; begin += 10 * batch_size) {
      lifeline::run_batch(std::views::iota(begin, begin + (10 * batch_size)),
                          [&](Integer key) { return table.get_or_insert_async(context, key, key); });
    }
  }

  /// Creates `count` registers of 1 MiB on the node whose id is in the file `home`.
  void create_large_registers(lifeline::SetupContext& context) const {
    wait_for_file("start");
    std::uint32_t node_id = 0;
    std::ifstream("home") >> node_id;
    for (Integer key = 0; key < count; ++key) {
      lifeline::GlobalRef<lifeline::Register<std::string>>("large", key)
          .create(context, std::string(std::size_t{1} << 20U, 'x'), lifeline::Home{node_id});
    }
  }

  void compute_on_threads() const {
    std::vector<std::jthread> threads;
    for (Integer index = 0; index < count; ++index) {
      threads.emplace_back([](const std::stop_token& token) {
        while (!token.stop_requested()) {
        }
      });
    }
    block_first_caller();
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<ScriptedSearch>(argc, argv);
}
