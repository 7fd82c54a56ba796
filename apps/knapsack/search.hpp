#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "knapsack/core_table.hpp"
#include "lifeline/skeletons.hpp"

namespace solvers::knapsack {

/// The tree of the sets of flips outside the core, by ascending reduced cost. The core table completes each
/// set to its best solution. The tree has only a root if the table has already solved the instance.
class Space {
 public:
  using Value = std::int64_t;
  using Witness = std::vector<ItemIndex>;
  static constexpr lifeline::Goal goal = lifeline::Goal::maximize;

  struct State {
    std::vector<BundleIndex> flips;
    Item change;                  ///< The sum of the flips.
    std::uint32_t next_rank = 0;  ///< The next child flips the bundle with this rank by reduced cost.
  };

  /// `instance` must outlive the space. With `lists_all_solutions`, nothing is discarded as dominated, so the
  /// tree has every subset of the items.
  Space(const Instance& instance, bool lists_all_solutions, std::size_t max_entry_count = 1U << 21U)
      : instance_(&instance), lists_all_solutions_(lists_all_solutions), max_entry_count_(max_entry_count) {}

  [[nodiscard]] const Instance& get_instance() const { return *instance_; }

  [[nodiscard]] static State make_root() { return {}; }
  bool make_next_child(State& parent, State& child, Value threshold) const;
  [[nodiscard]] Value get_bound(const State& /*state*/) const { return get_tables().upper_bound; }
  [[nodiscard]] Value get_proven_bound(const State& state) const;
  [[nodiscard]] std::optional<Value> evaluate_witness(const Witness& witness) const;
  [[nodiscard]] std::optional<Value> get_value(const State& state) const;
  [[nodiscard]] Witness get_witness(const State& state) const;
  [[nodiscard]] lifeline::Solution<Value, Witness> find_initial_solution() const {
    return get_tables().initial_solution;
  }

  [[nodiscard]] auto get_derived_data() const { return std::tie(lists_all_solutions_, max_entry_count_); }

 private:
  /// A deterministic function of the instance, so each node computes its own copy.
  struct Tables {
    explicit Tables(const Space& space);

    Relaxation relaxation;
    CoreTable core;
    lifeline::Solution<Value, Witness> initial_solution;
    Value upper_bound;
    std::vector<BundleIndex> branch_bundles;
    /// For each rank, the greatest profit and the least weight with the core and the flips from that rank on.
    std::vector<Item> extremes;
  };

  struct LazyTables {
    std::mutex mutex;
    std::optional<Tables> tables;
    std::atomic<bool> is_ready = false;
  };

  /// The first task on a node computes the tables. That can take seconds, which the network thread, when it
  /// constructs the search to report the result, must not wait for.
  [[nodiscard]] const Tables& get_tables() const;

  const Instance* instance_;
  bool lists_all_solutions_;
  std::size_t max_entry_count_;
  std::unique_ptr<LazyTables> lazy_tables_ = std::make_unique<LazyTables>();
};

class Search : public lifeline::BranchAndBound<Space> {
 public:
  using BranchAndBound::BranchAndBound;

  [[nodiscard]] Report report(Result result) const;
};

struct Problem {
  Instance instance;
  lifeline::BranchAndBoundOptions<Space::Value> options;

  void declare_arguments(lifeline::Arguments& arguments);
  /// No static variable depends on the problem.
  [[nodiscard]] static auto get_derived_data() { return std::tie(lifeline::ignore_task_writes); }
  [[nodiscard]] Search make_search() const { return Search(Space(instance, options.has_list()), options); }
};

}  // namespace solvers::knapsack
