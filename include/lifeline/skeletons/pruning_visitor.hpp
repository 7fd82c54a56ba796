// The visitor with which the traversals run a branch-and-bound.
#pragma once

#include "lifeline/skeletons/initial_solution.hpp"
#include "lifeline/skeletons/probe_policy.hpp"
#include "lifeline/skeletons/pruning_rule.hpp"
#include "lifeline/skeletons/shared_solution_list.hpp"

namespace lifeline::detail {

/// Lives for one batch of tasks. `Search` is a BranchAndBound of `Space`.
template <typename Search, typename Space, typename Context>
class PruningVisitor {
  using State = typename Space::State;
  using Value = typename Space::Value;
  using Values = ObjectiveOf<Space>;
  using List = SharedSolutionList<Value, typename Search::Witness, Space::goal>;

 public:
  PruningVisitor(const Search& search, Context& context, typename Search::BestValue& best_value)
      : search_(search),
        space_(search.space_),
        context_(context),
        best_value_(best_value),
        cached_bound_(search.incumbent_.watch_bound(context)) {
    recompute_threshold();
  }

  static constexpr bool is_ordered = true;

  /// `limit` must outlive this object.
  void set_probe_limit(ProbeLimit<Value>& limit) {
    probe_limit_ = &limit;
    apply_probe_limit();
  }

  [[gnu::noinline]] void begin_search(const State& root) {
    const BoundRank root_bound = compute_subtree_bound(space_, root);
    context_.get_result().root_bound = context_.get_bound_state().bag_bound = root_bound;
    if constexpr (requires { space_.find_initial_solution(); }) {
      propose_initial_solution(space_.find_initial_solution(), root_bound);
    }
    propose_initial_solution(search_.given_solution_, root_bound);
  }

  void visit(const State& state) {
    // States that their keys have admitted have no parent at which a stopped search could drop them.
    if constexpr (HasKeys<Space>) {
      update_threshold();
      if (!threshold_) {
        return;
      }
    }
    visit_value(state, get_exact_value(space_, state));
  }

  [[nodiscard]] Value get_bound(const State& state) const { return space_.get_bound(state); }

  /// A NaN prunes nothing as a bound, and fails in propose_solution() as a value.
  [[nodiscard]] bool is_relevant(Value value) const {
    const bool is_within_threshold = threshold_ && (is_nan(value) || !Values::is_better(*threshold_, value));
    if (std::is_floating_point_v<Value> && !is_within_threshold && needs_scale_) [[unlikely]] {
      record_scale(value);
    }
    return is_within_threshold;
  }

  /// Whether no value is relevant any more.
  [[nodiscard]] bool has_stopped() const { return !threshold_; }

  /// Whether no task of the bag needs to start. Only a gap prunes by `get_proven_bound`, whose rounding
  /// errors could cost an exact search a solution.
  [[nodiscard]] bool excludes_bag() const {
    constexpr bool has_proven_bound = requires(const State& state) { space_.get_proven_bound(state); };
    const BoundRank bound = context_.get_bound_state().bag_bound;
    return bound != BoundRank::unbounded &&
           (!threshold_ ||
            ((!has_proven_bound || search_.options_.has_gap()) && !is_relevant(Values::get_value(bound))));
  }

  /// Adopts a better incumbent of another worker, and returns whether there was one.
  bool update_threshold() {
    if (is_improvement(cached_bound_.get_value())) [[unlikely]] {
      adopt_incumbent();
      return true;
    }
    return false;
  }

  /// Requires that is_relevant() has just returned true.
  bool make_next_move(const State& state, auto& cursor, auto& move) {
    if constexpr (requires { space_.make_next_move(state, cursor, move, *threshold_); }) {
      return space_.make_next_move(state, cursor, move, *threshold_);
    } else {
      return space_.make_next_move(state, cursor, move);
    }
  }

  bool make_next_child(State& parent, State& child) {
    update_threshold();
    return is_relevant(get_bound(parent)) && make_relevant_child(parent, child);
  }

 protected:
  [[gnu::always_inline]] void visit_value(const State& state, const std::optional<Value>& value) {
    if (value && is_relevant(*value)) [[unlikely]] {
      propose_solution({*value, space_.get_witness(state)});
    }
  }

  /// Requires that is_relevant() has just returned true.
  [[gnu::always_inline]] bool make_relevant_child(State& parent, State& child) {
    if constexpr (requires { space_.make_next_child(parent, child, *threshold_); }) {
      return space_.make_next_child(parent, child, *threshold_);
    } else {
      return space_.make_next_child(parent, child);
    }
  }

 private:
  [[nodiscard]] bool is_improvement(Value value) const { return Values::is_better(value, value_to_beat_); }

  [[gnu::noinline]] void record_scale(Value value) const {
    RoundingModel<Value>& rounding = context_.get_result().rounding;
    rounding.record_value(value);
    needs_scale_ = rounding.scale < 1;
  }

  void propose_initial_solution(const std::optional<SolutionOf<Space>>& solution, BoundRank root_bound) {
    if (solution) {
      verify_initial_solution(space_, *solution, root_bound);
      if (is_relevant(solution->value)) {
        propose_solution(*solution);
      }
    }
  }

  [[gnu::noinline]] void propose_solution(const SolutionOf<Space>& solution) {
    check_comparable(solution.value, "the objective value of a solution");
    detail::check_comparable(solution.witness, "the witness of a solution");
    if (is_improvement(solution.value)) {
      IncumbentWitness<typename Search::Witness, typename Search::Output> witness{
          solution.witness, search_.get_display_value(solution.value)};
      // A solution that fits no object prunes only in this bag and in those that are split from it.
      if (detail::encode(witness).size() <= max_shared_witness_size) {
        search_.incumbent_.propose(context_, solution.value, std::move(witness));
      }
    }
    add_solution(solution);
    recompute_threshold();
  }

  /// Copies the witness into this worker's result before its value prunes anything. The worker that found
  /// it may crash before its checkpoint, and the repeated task would then be pruned too (R11).
  [[gnu::noinline]] void adopt_incumbent() {
    auto record = search_.incumbent_.get_cached_record(context_);
    add_solution({record.value.value(), std::move(record.witness.witness)});
    recompute_threshold();
  }

  void add_solution(const SolutionOf<Space>& solution) {
    best_value_.add(solution.value);
    context_.get_result().capacity = search_.options_.get_list_capacity();
    context_.get_result().rounding.tolerance = search_.options_.tolerance;
    if (needs_scale_) {
      record_scale(solution.value);
    }
    context_.get_result().add_solution(solution);
    if (search_.options_.has_list()) {
      get_list().add_solution(solution);
    }
  }

  List& get_list() {
    std::shared_ptr<void>& list = context_.get_bound_state().solution_list;
    if (!list) {
      list = std::make_shared<List>(search_.make_empty_result(), HasKeys<Space> && repeats_tasks);
    }
    return *static_cast<List*>(list.get());
  }

  [[gnu::noinline]] void recompute_threshold() {
    std::optional<Value> last_value;
    if (search_.options_.has_list()) {
      // An object outlives a round, and would fill the list with the solutions of an earlier one.
      if constexpr (std::is_same_v<typename Context::Round, NoRound>) {
        get_list().exchange_solutions(context_,
                                      [this](const SolutionOf<Space>& solution) { add_solution(solution); });
      }
      last_value = get_list().get_last_value();
    }
    value_to_beat_ = best_value_.value.value_or(Values::get_worst_value());
    PruningRule<Value, Space::goal> rule = search_.get_pruning_rule();
    if constexpr (requires { context_.get_round().allowed_slack; }) {
      rule.round_gap = context_.get_round().allowed_slack;
    }
    threshold_ = rule.get_threshold(best_value_.value, last_value);
    record_pruned_bound();
    if (search_.options_.has_gap() && excludes_bag()) {
      threshold_.reset();
    }
    apply_probe_limit();
  }

  void apply_probe_limit() {
    if (probe_limit_ != nullptr && threshold_ && Values::is_better(probe_limit_->value, *threshold_)) {
      threshold_ = probe_limit_->value;
      probe_limit_->has_pruned = true;
    }
  }

  /// R241: the threshold may prune solutions that are better than the best one, so their bound goes into the
  /// result. They are worse than the threshold, and the bag's bound holds for them.
  void record_pruned_bound() {
    const std::optional<Value> first_pruned_value =
        threshold_ ? Values::get_next_worse(*threshold_) : Values::get_best_value();
    if (first_pruned_value && is_improvement(*first_pruned_value)) {
      BoundRank& pruned_bound = context_.get_result().pruned_bound;
      pruned_bound = std::min(pruned_bound, std::max(Values::get_rank(*first_pruned_value),
                                                     context_.get_bound_state().bag_bound));
    }
  }

  const Search& search_;
  const Space& space_;
  Context& context_;
  typename Search::BestValue& best_value_;
  std::optional<Value> threshold_;
  Value value_to_beat_{};  ///< A copy of `best_value_`, or the worst value.
  CachedBound<Value> cached_bound_;
  ProbeLimit<Value>* probe_limit_ = nullptr;
  /// The report will depend on RoundingModel::scale, which can still grow.
  mutable bool needs_scale_ = std::is_floating_point_v<Value> && !search_.options_.tolerance &&
                              (search_.options_.window || search_.options_.objective_limit);
};

}  // namespace lifeline::detail
