// Finds an optimal solution in a tree. docs/skeletons.md is the reference.
#pragma once

#include <concepts>
#include <variant>

#include "lifeline/global_ref.hpp"
#include "lifeline/skeletons/best_first_bag.hpp"
#include "lifeline/skeletons/bound_verifier.hpp"
#include "lifeline/skeletons/pruning_rule.hpp"
#include "lifeline/skeletons/pruning_visitor.hpp"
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
/// - `find_initial_solution()` is optional, runs in the first task, and returns a Solution or a std::optional
///   of one. A value beyond the root's bound, or beyond that of `evaluate_witness`, fails the job.
/// - `get_display_value(value)` is optional, and converts a value for the result and for progress reports.
/// - `get_proven_bound(state)` is optional. It is like `get_bound`, but only for reports, gaps and the
///   best-first order, and may be slow. With keys, or with moves in depth-first order, it is called only on
///   the root.
/// - `evaluate_witness(witness)` is optional, and returns the witness's value, or nothing if it is infeasible
///   or not in the form of `get_witness`. For `lifeline propose` it runs in a child process.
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

template <typename Space>
concept HasOptionsField =
    std::same_as<decltype(Space::options), BranchAndBoundOptions<typename Space::Value>>;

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

/// The search for an optimal solution of `Space`. Workers propose improvements to the global reference
/// "incumbent", and prune by its cached bound. A witness of about 16 MiB or more does not fit into that, so
/// its value spreads only with stolen work. One above 4 MiB is shown as null until the job has finished.
///
/// Workers and thieves take the subtrees that are earliest in the sequential order, so a parallel search
/// visits about as many states as a sequential one. The proven bound never gets worse within a run, and
/// workers spend at most 0.6% of their time on it.
template <typename Space>
class BranchAndBound {
  using SkeletonSpace = detail::SkeletonSpace<Space>;

  static_assert(
      !detail::check_optimization_space<SkeletonSpace>() || OptimizationSpace<SkeletonSpace>,
      "lifeline: the space needs a numeric `Value`, `static constexpr lifeline::Goal goal`, and const "
      "members `bool make_next_child(State&, State&)`, `Value get_bound(const State&)`, "
      "`std::optional<Value> get_value(const State&)` and `get_witness(const State&)`, whose result "
      "has `operator<`");
  static_assert(!detail::NarrowsValue<SkeletonSpace>,
                "lifeline: the threshold of `make_next_child` or `make_next_move` and the parameter of "
                "`get_display_value` must "
                "have the type `Value`");

 public:
  using State = typename Space::State;
  using Value = typename Space::Value;
  using Witness =
      std::remove_cvref_t<decltype(std::declval<const SkeletonSpace&>().get_witness(std::declval<State&>()))>;
  using Options = BranchAndBoundOptions<Value>;
  using Result = BestSolutions<Value, Witness, Space::goal>;
  using Output = decltype(detail::get_display_value(std::declval<const SkeletonSpace&>(), Value{}));
  using Report = std::variant<OptimumReport<Output, Witness>, WindowReport<Output, Witness>,
                              TargetReport<Output, Witness>, GapReport<Output, Witness>>;

 private:
  using Objective = detail::Objective<Value, Space::goal>;
  /// A bag is published together with the result that holds the witness of this value, so the value cannot
  /// outlive its witness (R11).
  using BestValue = Extremum<Value, typename Objective::IsBetter>;
  using Incumbent = Record<Value, detail::IncumbentWitness<Witness, Output>, Objective::is_maximized>;

 public:
  using Bag = detail::SkeletonBag<SkeletonSpace, Value, true, BestValue>;

  static constexpr bool has_chunk_bounds = true;
  static constexpr bool has_keyed_states = detail::HasKeys<SkeletonSpace>;

  /// Uses the default options. `space` may point into the problem, which outlives the search.
  explicit BranchAndBound(Space space) : BranchAndBound(std::move(space), Options{}) {
    static_assert(
        !detail::HasOptionsField<Space>,
        "lifeline: pass the field `options` to the skeleton, as in `BranchAndBound(*this, options)`; "
        "otherwise options such as --best have no effect");
    has_options_ = false;
  }

  /// Throws InputError for invalid `options`.
  explicit BranchAndBound(Space space, Options options)
      : space_(std::move(space)), options_(std::move(options)) {
    detail::check_initial_solution_member<SkeletonSpace>();
    options_.check_values();
    for (const auto& [is_set, name] : {std::pair(options_.window.has_value(), "--window"),
                                       {options_.best_count.has_value(), "--best"},
                                       {options_.is_deterministic, "--deterministic"},
                                       {options_.initial_solution.has_value(), "--initial-solution"}}) {
      if (is_set) {
        check_option(name);
      }
    }
    if (detail::HasKeys<SkeletonSpace> && is_best_first()) {
      throw InputError(
          "--order best-first cannot be used in a search with `get_key`, whose states wait at their keys");
    }
    parse_given_solution();
  }

  /// Throws InputError if `Space` rules out the option `name`. The command line is checked before a job
  /// starts.
  static void check_option(std::string_view name) {
    if (detail::HasCosts<SkeletonSpace> &&
        (name == "--window" || name == "--best" || name == "--deterministic")) {
      throw InputError(
          std::string(name) +
          " cannot be used in a search with `get_cost`, which drops solutions depending on the timing");
    }
    if (!detail::EvaluatesWitnesses<SkeletonSpace> && name == "--initial-solution") {
      throw InputError(
          "--initial-solution needs a space with "
          "`std::optional<Value> evaluate_witness(const Witness&) const`");
    }
  }

  /// Returns the argument of the constructor.
  [[nodiscard]] const Space& get_space() const { return space_; }

  /// For the runtime: whether the constructor has received options.
  [[nodiscard]] bool has_options() const { return has_options_; }

  /// Whether `Options::order` is best-first.
  [[nodiscard]] bool is_best_first() const { return options_.order == SearchOrder::best_first; }

  /// For `check`, which then does not compare the fields of the result that depend on timing.
  [[nodiscard]] bool stops_at_target() const { return options_.target || options_.has_gap(); }

  /// For the fingerprint of the search.
  [[nodiscard]] std::tuple<const Space&, const Options&> tie_parts() const { return {space_, options_}; }

  /// For the runtime.
  [[nodiscard]] Bag make_root_bag() const { return detail::make_skeleton_root<Bag>(space_); }
  void enable_root_checks(const detail::Program& program) const
    requires detail::AppliesMoves<SkeletonSpace>
  {
    root_states_.enable_checks(program);
  }

  /// Returns the value that the job prints, whose fields depend on the options. Throws std::logic_error if
  /// the best solution refutes the root's bound.
  [[nodiscard]] Report report(const Result& result) const {
    OptimumReport<Output, Witness> best;
    if (!result.solutions.empty() && meets_objective_limit(result, result.solutions.begin()->value)) {
      verify_root_bound(*result.solutions.begin(), result.root_bound);
      best.optimum = get_display_value(result.solutions.begin()->value);
      best.witness = result.solutions.begin()->witness;
    }
    if (options_.objective_limit) {
      best.is_found.value = best.optimum.has_value();
    }
    if (options_.target) {
      return TargetReport<Output, Witness>{best.optimum.has_value(), best.optimum, best.witness};
    }
    if (options_.has_gap()) {
      return report_gap(result, best);
    }
    return options_.has_list() ? Report(report_list(result, best)) : Report(best);
  }

  /// For the runtime. States that wait at their keys have no chunk, so only the root's bound covers them.
  [[nodiscard]] detail::BoundRank tighten_bound(const Bag& bag, detail::BoundRank inherited_bound) const {
    if constexpr (detail::HasKeys<SkeletonSpace>) {
      return inherited_bound;
    } else {
      return detail::tighten_bag_bound(space_, bag, inherited_bound);
    }
  }

  /// For the runtime: returns the bag of a worker of `Search`, which is this class or derives from it.
  /// `check` verifies bounds along a path, so it needs the depth-first order.
  template <typename Search>
  [[nodiscard]] std::unique_ptr<detail::WorkerBag> make_worker_bag(const Search& search,
                                                                   auto... arguments) const {
    if constexpr (!detail::HasKeys<SkeletonSpace> && Search::has_chunk_bounds) {
      if (is_best_first() && !detail::verifies_spaces) {
        return std::make_unique<detail::BestFirstBag<Search, SkeletonSpace>>(
            space_, std::uint64_t{options_.queue_memory_mib} << 20U, search, std::move(arguments)...);
      }
    }
    return std::make_unique<detail::SearchBag<Search>>(search, std::move(arguments)...);
  }

  /// For the runtime: see ProgressReporter.
  [[nodiscard]] detail::Proposal evaluate_proposal(std::string_view json_text) const {
    if constexpr (detail::EvaluatesWitnesses<SkeletonSpace>) {
      auto [value, witness] = detail::parse_solution(space_, json_text);
      const Output output = get_display_value(value);
      if (Objective::is_better(*get_pruning_rule().get_threshold({}, {}), value)) {
        throw InputError("its value " + detail::format_json(output) +
                         " misses the target or the objective limit");
      }
      return {.type_id = detail::get_type_id<Incumbent>(),
              .record = detail::encode(Incumbent{detail::normalize_key(value, detail::record_value_role),
                                                 {std::move(witness), output}}),
              .value = detail::format_json(output)};
    } else {
      throw InputError(
          "the job's space has no `std::optional<Value> evaluate_witness(const Witness&) const`");
    }
  }

  /// For the runtime: returns the solution in the encoded record `incumbent`, if there is one.
  [[nodiscard]] Result convert_incumbent(detail::BytesView incumbent) const {
    Result result = make_empty_result();
    if (const auto record = incumbent.empty() ? Incumbent() : detail::decode<Incumbent>(incumbent);
        record.value) {
      result.add_solution({*record.value, record.witness.witness});
    }
    return result;
  }

  /// For the runtime: describes the unfinished search. The bound of one round says nothing about later ones.
  template <typename Round>
  [[nodiscard]] detail::SearchProgress report_progress(const Round& /*round*/, const Result& result,
                                                       detail::ProgressBounds bounds) const {
    if constexpr (detail::HasKeys<SkeletonSpace>) {
      bounds.pending_bound = detail::BoundRank::unbounded;
    }
    return format_progress(result, std::is_same_v<Round, detail::NoRound> ? result.get_proven_bound(bounds)
                                                                          : detail::BoundRank::unbounded);
  }

  /// Describes `result`, and `bound` as the proven bound.
  [[nodiscard]] detail::SearchProgress format_progress(const Result& result, detail::BoundRank bound) const {
    detail::SearchProgress progress{.bound = bound};
    const bool has_bound = bound != detail::BoundRank::unbounded;
    if (has_bound) {
      progress.proven_bound = detail::format_json(get_display_value(Objective::get_value(bound)));
    }
    if (const std::optional<Value> value = result.find_best_value();
        value && meets_objective_limit(result, *value)) {
      progress.value = detail::format_json(get_display_value(*value));
      progress.gap =
          has_bound ? detail::format_json(detail::compute_gap(*value, Objective::get_value(bound))) : "";
      if (!result.solutions.empty() && result.solutions.begin()->value == *value) {
        progress.witness = detail::format_json_if_printable(result.solutions.begin()->witness);
      }
    }
    if (options_.has_list()) {
      const WindowReport<Output, Witness> list = report_list(result, {});
      progress.solutions = detail::format_json_if_printable(list.solutions);
      progress.is_truncated = list.is_truncated ? "true" : "";
    }
    return progress;
  }

  /// Returns the solution of `Options::initial_solution`.
  [[nodiscard]] const std::optional<Solution<Value, Witness>>& get_given_solution() const {
    return given_solution_;
  }

 private:
  friend Bag;
  template <typename, typename, typename>
  friend class detail::PruningVisitor;
  template <typename, typename>
  friend class detail::BestFirstBag;

  [[nodiscard]] detail::PruningRule<Value, Space::goal> get_pruning_rule() const { return {options_}; }

  [[nodiscard]] Output get_display_value(Value value) const {
    return detail::get_display_value(space_, value);
  }

  [[nodiscard]] Result make_empty_result() const {
    return {.solutions = {}, .capacity = options_.get_list_capacity(), .rounding = {options_.tolerance}};
  }

  /// Whether `value` is within `distance` of `origin`, or better. The search has pruned by a tolerance that
  /// is at least as great as this one, for which it needs no scale.
  [[nodiscard]] bool is_within_distance(const Result& result, Value value, Value origin,
                                        Value distance) const {
    const detail::RoundingModel<Value> model{options_.tolerance, result.rounding.scale};
    const Value start = Objective::get_window_end(origin, model.estimate_error(value, origin));
    return !Objective::is_better(Objective::get_window_end(start, distance), value);
  }

  [[nodiscard]] bool meets_objective_limit(const Result& result, Value value) const {
    return !options_.objective_limit || is_within_distance(result, value, *options_.objective_limit, 0);
  }

  [[nodiscard]] bool belongs_in_list(const Result& result, Value value) const {
    return meets_objective_limit(result, value) &&
           (!options_.window ||
            is_within_distance(result, value, *result.find_best_value(), *options_.window));
  }

  static void verify_root_bound(const Solution<Value, Witness>& best, detail::BoundRank root_bound) {
    if (const Value bound = Objective::get_value(root_bound); Objective::is_beyond_bound(best.value, bound)) {
      throw std::logic_error(
          "the root has the bound " + detail::format_decimal(bound) +
          ", but a solution has the better value " + detail::format_decimal(best.value) +
          ", so the search may have pruned the optimum. `get_bound` and `get_proven_bound` "
          "must be at least as good as every solution below a state");
    }
  }

  void parse_given_solution() {
    if constexpr (detail::EvaluatesWitnesses<SkeletonSpace>) {
      try {
        if (options_.initial_solution) {
          given_solution_ = detail::parse_solution(space_, *options_.initial_solution);
        }
      } catch (const std::exception& error) {
        throw InputError(std::string("--initial-solution: ") + error.what());
      }
    }
  }

  [[nodiscard]] GapReport<Output, Witness> report_gap(const Result& result,
                                                      const OptimumReport<Output, Witness>& best) const {
    GapReport<Output, Witness> report{{}, best.optimum, best.witness, {}, {}, best.is_found};
    if (best.optimum) {
      const Value value = result.solutions.begin()->value;
      const Value bound = Objective::get_value(result.get_proven_bound({detail::BoundRank::infeasible}));
      report.optimum.value = value == bound ? best.optimum : std::nullopt;
      report.proven_bound = get_display_value(bound);
      report.gap = detail::compute_gap(value, bound);
    }
    return report;
  }

  [[nodiscard]] WindowReport<Output, Witness> report_list(const Result& result,
                                                          const OptimumReport<Output, Witness>& best) const {
    WindowReport<Output, Witness> report{best.optimum, best.witness, {}, false, best.is_found};
    // The solutions after an omitted one come from other nodes, and would follow a hole.
    const std::optional<Value>& omitted_value = result.omitted_value.value;
    for (const auto& solution : result.solutions) {
      if (!belongs_in_list(result, solution.value) ||
          (omitted_value && Objective::is_better(*omitted_value, solution.value))) {
        break;
      }
      if (options_.window && report.solutions.size() == options_.max_solution_count) {
        report.is_truncated = true;
        break;
      }
      report.solutions.push_back({get_display_value(solution.value), solution.witness});
    }
    report.is_truncated |= omitted_value && belongs_in_list(result, *omitted_value) &&
                           report.solutions.size() < options_.get_list_capacity();
    return report;
  }

  template <typename Context>
  auto make_visitor(Context& context, BestValue& best_value) const {
    return detail::PruningVisitor<BranchAndBound, SkeletonSpace, Context>(*this, context, best_value);
  }

  /// Returns `traverse(visitor)`.
  template <typename Context>
  std::uint64_t call_with_visitor(Context& context, BestValue& best_value, const auto& traverse) const {
    if (detail::verifies_spaces) [[unlikely]] {
      return call_with_verifier(context, make_visitor(context, best_value), traverse);
    }
    return traverse(detail::adapt_visitor<Bag>(space_, context, make_visitor(context, best_value)));
  }

  template <typename Visitor>
  [[gnu::noinline]] std::uint64_t call_with_verifier(auto& context, Visitor visitor,
                                                     const auto& traverse) const {
    return traverse(detail::adapt_visitor<Bag>(
        space_, context, detail::BoundVerifier<SkeletonSpace, Visitor>(space_, std::move(visitor))));
  }

  SkeletonSpace space_;
  detail::RootStates root_states_;
  Options options_;
  bool has_options_ = true;
  std::optional<Solution<Value, Witness>> given_solution_;
  GlobalRef<Incumbent> incumbent_{"incumbent"};
};

}  // namespace lifeline
