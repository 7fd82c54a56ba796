// Finds an optimal solution in a tree. docs/skeletons.md is the reference.
#pragma once

#include <concepts>
#include <variant>

#include "lifeline/global_ref.hpp"
#include "lifeline/skeletons/options.hpp"
#include "lifeline/skeletons/skeleton_bag.hpp"
#include "lifeline/skeletons/solutions.hpp"

namespace lifeline {

/// A tree whose states produce their children one at a time, most promising first.
///
/// - `make_next_child(parent, child)` is as in EnumerationSpace. It may take a third parameter, `Value
///   threshold`, and skip the children that hold no solution at least as good as that.
/// - `get_bound(state)` is at least as good as every solution among the descendants that `state` has not
///   produced yet. It is called before each `make_next_child`. In a space with moves it is called once per
///   state, and `make_next_move` may take the threshold.
/// - `get_value(state)` is the objective value if the state is a solution, and `get_witness(state)` describes
///   that solution. Both are called before the state's first child is made.
/// - `find_initial_solution()` is optional, and returns a Solution or a std::optional of one.
/// - `get_display_value(value)` is optional, and converts a value for the result and for progress reports.
template <typename Space>
concept OptimizationSpace =
    detail::Number<typename Space::Value> &&
    requires(const Space& space, typename Space::State& state, typename Space::Value threshold) {
      { Space::goal } -> std::convertible_to<Goal>;
      { space.make_root() } -> std::same_as<typename Space::State>;
      requires requires { space.make_next_child(state, state); } || requires {
        space.make_next_child(state, state, threshold);
      } || detail::AppliesMoves<Space>;
      { space.get_bound(std::as_const(state)) } -> std::same_as<typename Space::Value>;
      { space.get_value(std::as_const(state)) } -> std::convertible_to<std::optional<typename Space::Value>>;
      space.get_witness(std::as_const(state)) < space.get_witness(std::as_const(state));
    };

namespace detail {

/// A braced argument converts like a plain one, except that it forbids narrowing and template parameters.
template <typename Space, typename State = typename Space::State, typename Value = typename Space::Value>
concept NarrowsValue =
    (requires(const Space& space, State& state) { space.make_next_child(state, state, {}); } &&
     !requires(const Space& space, State& state, Value value) { space.make_next_child(state, state, {value}); }) ||
    (requires(const Space& space, State& state, CursorOf<Space>& cursor, typename Space::Move& move) {
      space.make_next_move(state, cursor, move, {});
      requires !requires(Value value) { space.make_next_move(state, cursor, move, {value}); };
    }) ||
    (requires(const Space& space) { space.get_display_value({}); } &&
     !requires(const Space& space, Value value) { space.get_display_value({value}); });

template <typename Space>
auto get_display_value(const Space& space, typename Space::Value value) {
  if constexpr (requires { space.get_display_value(value); }) {
    return space.get_display_value(value);
  } else {
    return value;
  }
}

}  // namespace detail

/// The search for an optimal solution of `Space`.
template <typename Space>
class BranchAndBound {
  static_assert(!detail::check_tree<Space>() || OptimizationSpace<Space>);
  static_assert(!detail::NarrowsValue<Space>,
                "lifeline: the threshold of `make_next_child` or `make_next_move` and the parameter of "
                "`get_display_value` must "
                "have the type `Value`");

 public:
  using State = typename Space::State;
  using Value = typename Space::Value;
  using Witness =
      std::remove_cvref_t<decltype(std::declval<const Space&>().get_witness(std::declval<State&>()))>;
  using Options = BranchAndBoundOptions<Value>;
  using Result = BestSolutions<Value, Witness, Space::goal>;
  using Output = decltype(detail::get_display_value(std::declval<const Space&>(), Value{}));
  using Report = std::variant<OptimumReport<Output, Witness>, WindowReport<Output, Witness>,
                              TargetReport<Output, Witness>>;

 private:
  using Objective = detail::Objective<Value, Space::goal>;
  /// A bag is published together with the result that holds the witness of this value, so the value cannot
  /// outlive its witness (R11).
  using BestValue = Extremum<Value, typename Objective::IsBetter>;

 public:
  using Bag = detail::SkeletonBag<Space, Value, true, BestValue>;

  explicit BranchAndBound(Space space, Options options = {}) : space_(std::move(space)), options_(options) {
    options_.check_values();
    if (options_.window) {
      check_option("--window");
    }
    if (options_.is_deterministic) {
      check_option("--deterministic");
    }
  }

  /// Throws InputError if `Space` rules out the option `name`. The command line is checked before a job
  /// starts.
  static void check_option(std::string_view name) {
    if (detail::HasCosts<Space> && (name == "--window" || name == "--deterministic")) {
      throw InputError(
          std::string(name) +
          " cannot be used in a search with `get_cost`, which drops solutions depending on the timing");
    }
  }

  [[nodiscard]] const Space& get_space() const { return space_; }

  /// For `check`, which then does not compare the result's `value`.
  [[nodiscard]] bool stops_at_target() const { return options_.target.has_value(); }

  /// For the fingerprint of the search.
  [[nodiscard]] std::tuple<const Space&, const Options&> tie_parts() const { return {space_, options_}; }

  [[nodiscard]] Bag make_root_bag() const { return detail::make_skeleton_root<Bag>(space_); }

  [[nodiscard]] Report report(const Result& result) const {
    std::optional<Output> value;
    std::optional<Witness> witness;
    if (!result.solutions.empty()) {
      value = detail::get_display_value(space_, result.solutions.begin()->value);
      witness = result.solutions.begin()->witness;
    }
    if (options_.target) {
      return TargetReport<Output, Witness>{value.has_value(), value, witness};
    }
    if (!options_.window) {
      return OptimumReport<Output, Witness>{value, witness};
    }
    WindowReport<Output, Witness> report{value, witness, {}, false};
    for (const auto& solution : result.solutions) {
      if (Objective::is_better(*get_threshold(result.solutions.begin()->value), solution.value)) {
        break;
      }
      if (report.solutions.size() == options_.max_solution_count) {
        report.is_truncated = true;
        break;
      }
      report.solutions.push_back({detail::get_display_value(space_, solution.value), solution.witness});
    }
    return report;
  }

 private:
  friend Bag;

  /// Returns the worst value that is still of interest once `best_value` is known, or nothing if the search
  /// can stop.
  [[nodiscard]] std::optional<Value> get_threshold(std::optional<Value> best_value) const {
    if (!best_value) {
      return options_.target.value_or(Objective::get_worst_value());
    }
    if (options_.target) {
      return std::nullopt;
    }
    if (options_.window || options_.is_deterministic) {
      return Objective::get_window_end(*best_value, options_.window.value_or(0));
    }
    return Objective::get_next_better(*best_value);
  }

  template <typename Context>
  class Visitor {
   public:
    Visitor(const BranchAndBound& search, Context& context, BestValue& best_value)
        : search_(search),
          space_(search.space_),
          context_(context),
          best_value_(best_value),
          threshold_(search.get_threshold(best_value.value)),
          value_to_beat_(best_value.value.value_or(Objective::get_worst_value())),
          cached_bound_(search.incumbent_.watch_bound(context)) {}

    static constexpr bool is_ordered = true;

    void begin_search() {
      if constexpr (requires { space_.find_initial_solution(); }) {
        std::optional<Solution<Value, Witness>> solution = space_.find_initial_solution();
        if (solution && is_relevant(solution->value)) {
          propose_solution(std::move(*solution));
        }
      }
    }

    void visit(const State& state) {
      // States that their keys have admitted have no parent at which a stopped search could drop them.
      if constexpr (detail::HasKeys<Space>) {
        update_threshold();
        if (!threshold_) {
          return;
        }
      }
      const auto value = detail::convert_exactly<std::optional<Value>>(space_.get_value(state));
      if (value && is_relevant(*value)) [[unlikely]] {
        propose_solution({*value, space_.get_witness(state)});
      }
    }

    [[nodiscard]] Value get_bound(const State& state) const { return space_.get_bound(state); }

    /// A NaN prunes nothing as a bound, and fails in propose_solution() as a value.
    [[nodiscard]] bool is_relevant(Value value) const {
      return threshold_ && (detail::is_nan(value) || !Objective::is_better(*threshold_, value));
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
      if (!is_relevant(get_bound(parent))) {
        return false;
      }
      if constexpr (requires { space_.make_next_child(parent, child, *threshold_); }) {
        return space_.make_next_child(parent, child, *threshold_);
      } else {
        return space_.make_next_child(parent, child);
      }
    }

   private:
    [[nodiscard]] bool is_improvement(Value value) const {
      return Objective::is_better(value, value_to_beat_);
    }

    [[gnu::noinline]] void propose_solution(Solution<Value, Witness> solution) {
      detail::check_comparable(solution.value, "the objective value of a solution");
      detail::check_comparable(solution.witness, "the witness of a solution");
      if (is_improvement(solution.value)) {
        detail::IncumbentWitness<Witness, Output> witness{solution.witness,
                                                          detail::get_display_value(space_, solution.value)};
        // A solution that fits no object prunes only in this bag and in those that are split from it.
        constexpr std::size_t max_witness_size = detail::max_object_size - 1024;
        if (detail::encode(witness).size() <= max_witness_size) {
          search_.incumbent_.propose(context_, solution.value, std::move(witness));
        }
      }
      add_solution(std::move(solution));
    }

    /// Copies the witness into this worker's result before its value prunes anything. The worker that found
    /// it may crash before its checkpoint, and the repeated task would then be pruned too (R11).
    [[gnu::noinline]] void adopt_incumbent() {
      auto record = search_.incumbent_.get_cached_record(context_);
      add_solution({record.value.value(), std::move(record.witness.witness)});
    }

    void add_solution(Solution<Value, Witness> solution) {
      best_value_.add(solution.value);
      value_to_beat_ = best_value_.value.value();
      threshold_ = search_.get_threshold(best_value_.value);
      // One solution more than is listed shows whether the list is truncated.
      Result addition{{}, search_.options_.window ? search_.options_.max_solution_count + 1ULL : 1};
      addition.solutions.insert(std::move(solution));
      context_.get_result().combine(std::move(addition));
    }

    const BranchAndBound& search_;
    const Space& space_;
    Context& context_;
    BestValue& best_value_;
    std::optional<Value> threshold_;
    Value value_to_beat_;  ///< A copy of `best_value_`, or the worst value.
    CachedBound<Value> cached_bound_;
  };

  template <typename Context>
  auto make_visitor(Context& context, BestValue& best_value) const {
    return detail::adapt_visitor<Bag>(space_, context, Visitor<Context>(*this, context, best_value));
  }

  Space space_;
  Options options_;
  GlobalRef<Record<Value, detail::IncumbentWitness<Witness, Output>, Objective::is_maximized>> incumbent_{
      "incumbent"};
};

}  // namespace lifeline
