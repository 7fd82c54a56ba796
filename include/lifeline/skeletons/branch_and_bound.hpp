// Finds an optimal solution in a tree. docs/skeletons.md is the reference.
#pragma once

#include <concepts>
#include <variant>

#include "lifeline/skeletons/frame_stack.hpp"
#include "lifeline/skeletons/solutions.hpp"

namespace lifeline {

/// A tree whose states produce their children one at a time, most promising first.
///
/// - `make_next_child(parent, child)` is as in EnumerationSpace. It may take a third parameter, `Value
///   threshold`, and skip the children that hold no solution at least as good as that.
/// - `get_bound(state)` is at least as good as every solution among the descendants that `state` has not
///   produced yet. It is called before each `make_next_child`.
/// - `get_value(state)` is the objective value if the state is a solution, and `get_witness(state)` describes
///   that solution. Both are called before the state's first child is made.
/// - `find_initial_solution()` is optional, and returns a Solution or a std::optional of one.
template <typename Space>
concept OptimizationSpace =
    Serializable<typename Space::State> && detail::Number<typename Space::Value> &&
    requires(const Space& space, typename Space::State& state, typename Space::Value threshold) {
      { Space::goal } -> std::convertible_to<Goal>;
      { space.make_root() } -> std::same_as<typename Space::State>;
      requires requires { space.make_next_child(state, state); } ||
                   requires { space.make_next_child(state, state, threshold); };
      { space.get_bound(std::as_const(state)) } -> std::same_as<typename Space::Value>;
      { space.get_value(std::as_const(state)) } -> std::convertible_to<std::optional<typename Space::Value>>;
      space.get_witness(std::as_const(state)) < space.get_witness(std::as_const(state));
    };

template <typename Value>
struct BranchAndBoundOptions {
  /// Also list the solutions within this distance of the optimum.
  std::optional<Value> window;
  /// The longest list for `window`. The best solutions are kept.
  std::uint32_t max_solution_count = 1000;
  /// Return the least optimal witness, which is the same in every run. Off by default, because subtrees that
  /// can only tie must be searched (journal/skeletons.md); turn it on to compare the output of runs.
  bool is_deterministic = false;
  /// Stop all nodes at the first solution that is at least this good.
  std::optional<Value> target;

  /// Declares --window, --max-solutions, --deterministic and --target.
  void declare_arguments(Arguments& arguments) {
    declare_arguments(arguments, [](std::string_view text) { return parse_number<Value>(text); });
  }

  /// `parse_value` converts the text of --window and --target.
  void declare_arguments(Arguments& arguments, const std::function<Value(std::string_view)>& parse_value) {
    arguments.add_parser("--window", "Also list the solutions within this distance of the optimum",
                         [=, this](std::string_view text) {
                           window = parse_value(text);
                           check_values();
                         });
    arguments.add("--max-solutions", "The longest list for --window (default 1000)", max_solution_count, 1);
    arguments.add_flag("--deterministic", "Return the same witness in every run", is_deterministic);
    arguments.add_parser("--target", "Stop at the first solution that is at least this good",
                         [=, this](std::string_view text) {
                           target = parse_value(text);
                           check_values();
                         });
  }

  /// Throws InputError.
  void check_values() const {
    if (window && !(*window >= 0)) {
      throw InputError("the window must not be negative");
    }
    if (target && (window || is_deterministic)) {
      throw InputError("a target cannot be combined with a window or a deterministic witness");
    }
  }
};

// The JSON results. Their optional fields are null if there is no solution.

template <typename Value, typename Witness>
struct OptimumReport {
  std::optional<Value> optimum;
  std::optional<Witness> witness;
};

template <typename Value, typename Witness>
struct WindowReport {
  std::optional<Value> optimum;
  std::optional<Witness> witness;
  std::vector<Solution<Value, Witness>> solutions;
  bool is_truncated = false;  ///< The window holds more than `max_solution_count` solutions.
};

template <typename Value, typename Witness>
struct TargetReport {
  bool is_found = false;
  std::optional<Value> value;
  std::optional<Witness> witness;
};

/// The search for an optimal solution of `Space`.
template <typename Space>
class BranchAndBound {
  static_assert(OptimizationSpace<Space>);

 public:
  using State = typename Space::State;
  using Value = typename Space::Value;
  using Witness =
      std::remove_cvref_t<decltype(std::declval<const Space&>().get_witness(std::declval<State&>()))>;
  using Options = BranchAndBoundOptions<Value>;
  using Result = BestSolutions<Value, Witness, Space::goal>;
  template <typename Output>
  using Report = std::variant<OptimumReport<Output, Witness>, WindowReport<Output, Witness>,
                              TargetReport<Output, Witness>>;

 private:
  using Objective = detail::Objective<Value, Space::goal>;
  /// A bag is published together with the result that holds the witness of this value, so the value cannot
  /// outlive its witness (R11).
  using BestValue = Extremum<Value, typename Objective::IsBetter>;

 public:
  using Bag = detail::FrameStack<State, true, BestValue>;

  explicit BranchAndBound(Space space, Options options = {}) : space_(std::move(space)), options_(options) {
    options_.check_values();
  }

  [[nodiscard]] const Space& get_space() const { return space_; }

  [[nodiscard]] Bag make_root_bag() const { return Bag(space_.make_root()); }

  [[nodiscard]] auto report(const Result& result) const { return make_report(result, std::identity()); }

  /// Returns the report with each objective value replaced by `convert_value(value)`.
  template <typename Converter, typename Output = std::remove_cvref_t<std::invoke_result_t<Converter, Value>>>
  [[nodiscard]] Report<Output> make_report(const Result& result, Converter convert_value) const {
    std::optional<Output> value;
    std::optional<Witness> witness;
    if (!result.solutions.empty()) {
      value = convert_value(result.solutions.begin()->value);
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
      report.solutions.push_back({convert_value(solution.value), solution.witness});
    }
    return report;
  }

 private:
  friend Bag;

  /// Returns the worst value that is still of interest once `best_value` is known, or nothing if the search
  /// can stop.
  [[nodiscard]] std::optional<Value> get_threshold(std::optional<Value> best_value) const {
    if (!best_value) {
      return options_.target.value_or(Objective::worst_value);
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
          threshold_(search.get_threshold(best_value.value)) {}

    void visit(const State& state, bool is_root) {
      if (is_root) [[unlikely]] {
        add_initial_solution();
      }
      const std::optional<Value> value = space_.get_value(state);
      if (value && is_relevant(*value)) [[unlikely]] {
        add_solution({*value, space_.get_witness(state)});
      }
    }

    bool make_next_child(State& parent, State& child) {
      if (!is_relevant(space_.get_bound(std::as_const(parent)))) {
        return false;
      }
      if constexpr (requires { space_.make_next_child(parent, child, *threshold_); }) {
        return space_.make_next_child(parent, child, *threshold_);
      } else {
        return space_.make_next_child(parent, child);
      }
    }

   private:
    [[nodiscard]] bool is_relevant(Value value) const {
      return threshold_ && !Objective::is_better(*threshold_, value);
    }

    void add_initial_solution() {
      if constexpr (requires { space_.find_initial_solution(); }) {
        std::optional<Solution<Value, Witness>> solution = space_.find_initial_solution();
        if (solution && is_relevant(solution->value)) {
          add_solution(std::move(*solution));
        }
      }
    }

    [[gnu::noinline]] void add_solution(Solution<Value, Witness> solution) {
      best_value_.add(solution.value);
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
  };

  template <typename Context>
  Visitor<Context> make_visitor(Context& context, BestValue& best_value) const {
    return {*this, context, best_value};
  }

  Space space_;
  Options options_;
};

}  // namespace lifeline
