// A tree whose tasks prune keys that a Cache has seen. No key occurs twice in a round, so an entry that has
// outlived its task, or its round, drops a subtree from the count.
//
// With --control, the first execution of the root blocks until a test has rolled it back, and inserts a
// second key only while the repeated root is running.
//
// With --siblings too, the root has two children. One blocks until its node is killed, and the other stores a
// key on another node. The repetition of the first counts only if it does not find that key.
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <optional>
#include <string>
#include <thread>

#include "lifeline/lifeline.hpp"

namespace {

struct CacheSearch {
  using Task = std::uint64_t;  ///< An index in a binary heap.
  using Context = lifeline::Context<CacheSearch>;
  using Table = lifeline::GlobalRef<lifeline::Table<int, std::uint64_t>>;
  static constexpr Task late_key = 0;

  std::uint64_t task_count = 1000;
  std::uint64_t round_count = 3;
  std::uint64_t sleep_us = 0;
  std::string control_directory;
  bool has_siblings = false;
  bool has_proposals = false;
  lifeline::Cache<Task, int> depths{"depths"};
  lifeline::Cache<std::string, std::string> names{"names"};
  Table table{"table"};

  struct Result {
    lifeline::Sum<> task_count;
    lifeline::Sum<> stale_entry_count;
  };
  struct Round {
    std::uint64_t index = 0;
    Result earlier_result;
  };

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--task-count", "Number of tasks in a round", task_count, 1);
    arguments.add("--round-count", "Number of rounds", round_count, 1);
    arguments.add("--sleep-us", "Duration of a task", sleep_us);
    arguments.add("--control", "The directory of the files that control the root task", control_directory);
    arguments.add_flag("--siblings", "Runs two controlled tasks in place of the tree", has_siblings);
    arguments.add_flag("--propose", "Each task aborts unless it sees its own proposal", has_proposals);
  }

  [[nodiscard]] static Task make_root() { return 1; }

  void execute(const Task& task, Context& context) const {
    if (has_siblings) {
      return execute_sibling(task, context);
    }
    if (!visit_key(task, context)) {
      return;
    }
    if (task == 1 && !control_directory.empty()) {
      if (create_control_file("first")) {
        wait_for_control_file("repeated");
        visit_key(late_key, context);
        create_control_file("inserted");
        return;
      }
      create_control_file("repeated");
      wait_for_control_file("inserted");
      if (!visit_key(late_key, context)) {
        return;
      }
    }
    if (has_proposals) {
      const lifeline::GlobalRef<lifeline::MinimumRecord<int>> record("record", task);
      record.propose(context, 1);
      if (!record.get_cached_record(context).value) {
        std::abort();
      }
    }
    std::this_thread::sleep_for(std::chrono::microseconds(sleep_us));
    // The progress sampler cannot call an object, so only the last tasks do.
    const std::uint64_t index = context.get_round().index;
    const bool is_stale = task + 8 > task_count && table.get_or_insert(context, 0, index) != index;
    context.add({{1}, {is_stale ? 1U : 0U}});
    for (const Task child : {2 * task, (2 * task) + 1}) {
      if (child <= task_count) {
        context.spawn(child);
      }
    }
  }

  void execute_sibling(Task task, Context& context) const {
    if (task == 1) {
      context.spawn(2);
      context.spawn(3);
    } else if (create_control_file("first")) {
      create_control_file("pid-" + std::to_string(::getpid()));
      wait_for_control_file("never");
    } else if (visit_key(late_key, context)) {
      context.add({{1}, {0}});
    }
  }

  /// Returns whether both caches lack `key`.
  bool visit_key(Task key, Context& context) const {
    const std::string name = std::to_string(key);
    const bool has_name = names.find(context, name).has_value();
    names.insert(context, name, name);
    return depths.update_min(context, key, 0) && !has_name;
  }

  std::optional<Round> set_up_next_round(Round round, const Result& result,
                                         lifeline::SetupContext& context) const {
    table.destroy(context);
    lifeline::combine(round.earlier_result, result);
    return ++round.index < round_count ? std::optional(round) : std::nullopt;
  }

  [[nodiscard]] static Result report(const Round& round, Result result) {
    lifeline::combine(result, round.earlier_result);
    return result;
  }

  bool create_control_file(const std::string& name) const {  // NOLINT(*-nodiscard)
    return std::filesystem::create_directory(control_directory + "/" + name);
  }

  void wait_for_control_file(const std::string& name) const {
    while (!std::filesystem::exists(control_directory + "/" + name)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<CacheSearch>(argc, argv);
}
