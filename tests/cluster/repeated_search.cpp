// A branch-and-bound whose result holds the witness, with a choice of the object that holds the bound.
//
// The first execution of the optimal leaf stores the bound, writes its process id to CONTROL/proposer, and
// blocks while that file exists, so that a test can roll it back. The root waits for CONTROL/start.
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <set>
#include <string>
#include <thread>
#include <utility>

#include "lifeline/client.hpp"
#include "lifeline/lifeline.hpp"

namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t leaf_count = 64;
constexpr std::uint32_t optimal_leaf = leaf_count + 41;
constexpr std::uint32_t heuristic_task = 0;
constexpr int no_bound = 1000;

/// Returns the least cost of the leaves below `index`, which is an index in a binary heap. The optimum is 0.
int get_lower_bound(std::uint32_t index) {
  if (index < leaf_count) {
    return std::min(get_lower_bound(2 * index), get_lower_bound((2 * index) + 1));
  }
  return index == optimal_leaf ? 0 : static_cast<int>(100 + (index * 37 % leaf_count));
}

struct IndexSet {
  static constexpr std::string_view name = "index_set";
  std::set<std::uint32_t> indices;
};

struct InsertIfNew {
  static constexpr std::string_view name = "insert_if_new";
  static constexpr bool is_idempotent = true;
  std::uint32_t index;
  bool apply(IndexSet& set) const { return set.indices.insert(index).second; }
};

struct RepeatedSearch {
  using Task = std::uint32_t;
  using Result = lifeline::Minimum<std::pair<int, std::uint32_t>>;
  using Context = lifeline::Context<RepeatedSearch>;
  using Integer = lifeline::GlobalRef<lifeline::Register<int>>;
  static constexpr bool emits_solutions = true;

  std::string pattern;
  std::string control_directory;
  lifeline::GlobalRef<lifeline::MinimumRecord<int>> record{"record"};
  lifeline::GlobalRef<lifeline::MinimumRecord<double>> real_record{"real_record"};
  Integer integer{"integer"};

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("pattern", "How tasks prune and how they store a bound; see the source", pattern);
    arguments.add("--control", "The directory of the files that control the tasks", control_directory);
  }

  struct Report {
    Result optimum;
  };

  [[nodiscard]] static Report report(const Result& result) { return {result}; }
  [[nodiscard]] static Task make_root() { return 1; }

  void execute(const Task& task, Context& context) const {
    if (pattern.starts_with("gap") && task > 1) {
      return search_with_gap(task, context);
    }
    if (pattern.starts_with("keyed")) {
      return spawn_keyed_tasks(task, context);
    }
    if (task == heuristic_task) {
      // Unlike a leaf, this task does not find its solution again once any incumbent exists.
      if (record.get_cached_bound(context) >= no_bound || !has_control_file("proposed")) {
        add_solution(optimal_leaf, context);
      }
      return;
    }
    if (task == 1) {
      integer.create(context, no_bound);
      wait_while([this] { return !control_directory.empty() && !has_control_file("start"); });
    }
    if (pattern == "heuristic" && task == optimal_leaf) {
      wait_while([&] { return !control_directory.empty() && !has_control_file("proposed"); });
    }
    if (is_pruned(task, context)) {
      return;
    }
    if (task >= leaf_count) {
      return add_solution(task, context);
    }
    context.spawn(2 * task);
    context.spawn((2 * task) + 1);
    if (pattern == "heuristic" && task == 1) {
      context.spawn(heuristic_task);
    }
  }

  /// Task 2 has the solutions 90 and 99, and task 3 has 82. Any order of them ends within the gap of 82.
  void search_with_gap(Task task, Context& context) const {
    const auto visit_cost = [&](int cost) {
      constexpr int gap = 10;
      const int bound = pattern == "gap" ? record.get_cached_bound(context)
                                         : record.get_cached_record(context).value.value_or(no_bound);
      if (cost < std::min(bound, no_bound) - gap) {
        record.propose(context, cost);
        context.add({std::pair(cost, task)});
      }
    };
    if (task == 3) {
      wait_while([&] {
        return record.get_provisional_record(context).value != 90 && !has_control_file("repeated");
      });
      visit_cost(82);
    } else if (std::filesystem::create_directory(control_directory + "/proposed")) {
      visit_cost(90);
      block_as_proposer();
    } else {
      std::filesystem::create_directory(control_directory + "/repeated");
      visit_cost(99);
      visit_cost(90);
    }
  }

  /// One task, within a batch of `check`, inserts a table entry. If it finds the entry, it spawns another
  /// keyed task (`keyed_mismatch`), or omits plain tasks that have no effect (`keyed_pruning`).
  void spawn_keyed_tasks(Task task, Context& context) const {
    constexpr Task inserting_task = 20;
    if (task >= leaf_count) {
      return context.add({std::pair(0, optimal_leaf)});
    }
    const lifeline::GlobalRef<lifeline::Table<Task, bool>> marks("marks");
    const bool has_mark = marks.find(context, task).has_value();
    context.spawn_unique(task, has_mark && pattern == "keyed_mismatch" ? optimal_leaf : leaf_count);
    context.spawn(2 * task);
    context.spawn((2 * task) + 1);
    if (task == inserting_task && !has_mark) {
      marks.get_or_insert(context, task, true);
      for (Task leaf = leaf_count; leaf < 2 * leaf_count; ++leaf) {
        context.spawn(leaf);
      }
    }
  }

  void block_as_proposer() const {
    std::ofstream(control_directory + "/proposer") << ::getpid() << '\n';
    wait_while([this] { return has_control_file("proposer"); });
  }

  [[nodiscard]] bool is_pruned(Task task, Context& context) const {
    const int bound = get_lower_bound(task);
    if (pattern == "real") {
      return bound >= real_record.get_cached_bound(context);
    }
    if (pattern == "tolerance") {
      return bound >= real_record.get_cached_bound(context) - 1e-6;
    }
    if (pattern == "cached_record") {
      return bound >= record.get_cached_record(context).value.value_or(no_bound);
    }
    if (pattern == "read_record") {
      return bound >= record.read(context).value.value_or(no_bound);
    }
    if (pattern == "read_register") {
      return bound >= integer.read(context);
    }
    if (pattern == "distance") {
      const Integer distance = Integer("distance", task).create(context, no_bound);
      const int previous_distance = distance.read(context);
      distance.update_min(context, 1);
      return previous_distance <= 1;
    }
    if (pattern == "visited") {
      static_cast<void>(lifeline::GlobalRef<lifeline::Table<Task, int>>("memo").find(context, task));
      lifeline::GlobalRef<lifeline::Table<Task, int>>("memo").get_or_insert(context, task, bound);
      const lifeline::GlobalRef<lifeline::Table<Task, bool>> visited("visited");
      return visited.find(context, task) || !visited.get_or_insert(context, task, true);
    }
    if (pattern == "claim") {
      return !lifeline::GlobalRef<lifeline::Table<Task, Task>>("owners").claim(context, task, task / 2);
    }
    if (pattern == "insert_if_new") {
      return !lifeline::GlobalRef<IndexSet>("indices").apply(context, InsertIfNew{task});
    }
    if (pattern == "client") {
      const lifeline::Client client({.job_directory = control_directory});
    }
    return bound >= record.get_cached_bound(context);
  }

  void add_solution(Task leaf, Context& context) const {
    const int cost = get_lower_bound(leaf);
    if (pattern == "real" || pattern == "tolerance") {
      real_record.propose(context, cost);
    } else if (pattern == "update" || pattern == "read_record") {
      record.update(context, cost);
    } else if (pattern == "read_register") {
      integer.update_min(context, cost);
    } else {
      record.propose(context, cost);
    }
    context.add({std::pair(cost, leaf)});
    context.emit(cost);
    if (leaf == optimal_leaf && !control_directory.empty() &&
        std::filesystem::create_directory(control_directory + "/proposed")) {
      block_as_proposer();
    }
  }

  [[nodiscard]] bool has_control_file(const std::string& name) const {
    return !control_directory.empty() && std::filesystem::exists(control_directory + "/" + name);
  }

  static void wait_while(const auto& predicate) {
    while (predicate()) {
      std::this_thread::sleep_for(1ms);
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<RepeatedSearch>(argc, argv);
}
