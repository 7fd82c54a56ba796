#pragma once

#include "clique/kernel.hpp"
#include "lifeline/skeletons.hpp"

namespace solvers::clique {

/// The tree of cliques. One task runs the kernel for some milliseconds, and only the levels at which the
/// kernel is interrupted become states.
class Space {
 public:
  using Value = std::int64_t;
  using Witness = std::vector<Vertex>;  ///< Ascending, numbered as in the file.
  static constexpr lifeline::Goal goal = lifeline::Goal::maximize;

  /// Of a state's candidates. Each state sorts them by degree, unless the root has ordered them by color.
  enum class Order : std::uint8_t { inherited, by_degree, by_color };

  struct State {
    std::vector<Vertex> clique;
    Subproblem subproblem;
    Order order = Order::inherited;
    /// The subproblem has exceeded the kernel's budget, so some of its branch vertices form the next child.
    /// Otherwise the branches of one state could run only one after the other.
    bool should_divide = false;
    /// The levels that the kernel had below this one, deepest first. They form the next child.
    std::vector<Level> pending_levels;
    /// In a graph too large for one matrix, the cliques whose highest vertex is in this range.
    Vertex range_begin = 0;
    Vertex range_end = 0;
  };

  /// `graph` must outlive the space. A graph with more than `max_root_size` vertices is divided by ranges.
  explicit Space(const OrderedGraph& graph, KernelOptions options = {},
                 Vertex max_root_size = max_subgraph_size)
      : graph_(&graph), options_(options), max_root_size_(max_root_size) {}

  [[nodiscard]] State make_root() const;
  bool make_next_child(State& parent, State& child, Value threshold) const;
  [[nodiscard]] static Value get_bound(const State& state);
  [[nodiscard]] Value get_proven_bound(const State& state) const;
  [[nodiscard]] static Value get_value(const State& state) { return std::ssize(state.clique); }
  [[nodiscard]] Witness get_witness(const State& state) const;
  [[nodiscard]] lifeline::Solution<Value, Witness> find_initial_solution() const;
  [[nodiscard]] std::optional<Value> evaluate_witness(const Witness& witness) const;

  [[nodiscard]] auto get_derived_data() const { return std::tie(options_, max_root_size_); }

 private:
  void sort_candidates(State& state, Value threshold) const;
  void divide_range(State& parent, State& child) const;
  static void divide_branches(State& parent, State& child);

  const OrderedGraph* graph_;
  KernelOptions options_;
  Vertex max_root_size_;
};

struct Problem {
  OrderedGraph graph;
  lifeline::BranchAndBoundOptions<Space::Value> options;

  void declare_arguments(lifeline::Arguments& arguments);
  /// No static variable depends on the problem.
  [[nodiscard]] static auto get_derived_data() { return std::tie(lifeline::ignore_task_writes); }
  [[nodiscard]] auto make_search() const { return lifeline::BranchAndBound(Space(graph), options); }
};

}  // namespace solvers::clique
