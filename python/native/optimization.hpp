// `lifeline.BranchAndBound`.
#pragma once

#include "tree.hpp"

namespace lifeline::python {

template <typename Number, bool IsMaximized, Keys KeyKind>
struct OptimizationTree : Tree<KeyKind, Number> {
  using Base = Tree<KeyKind, Number>;
  using State = typename Base::State;
  using Witness = python::Value;
  using Value = Number;
  static constexpr Goal goal = IsMaximized ? Goal::maximize : Goal::minimize;

  static bool make_next_child(State& parent, State& child, Number threshold) {
    if (!methods.takes_threshold) {
      return Base::take_child(parent, child);
    }
    return Base::take_child(parent, child, [&] {
      return call_function(methods.make_children, parent.value.get_object(), py::cast(threshold));
    });
  }

  static Number get_bound(const State& state) {
    if (!state.bound) {
      state.bound = Base::call_method(methods.get_bound, state, convert_bound);
    }
    return *state.bound;
  }

  static Number get_proven_bound(const State& state) {
    return methods.get_proven_bound ? Base::call_method(methods.get_proven_bound, state, convert_bound)
                                    : get_bound(state);
  }

  static std::optional<Number> get_value(const State& state) {
    return Base::call_method(methods.get_value, state, convert_objective);
  }

  static std::optional<Solution<Number, Witness>> find_initial_solution() {
    return run_user_code([]() -> std::optional<Solution<Number, Witness>> {
      const py::object solution =
          methods.find_initial_solution ? call_function(methods.find_initial_solution) : py::none();
      if (solution.is_none()) {
        return std::nullopt;
      }
      return initial_solution = Solution{convert_to_number<Number>(py::object(solution[py::int_(0)]),
                                                                   "the value of find_initial_solution"),
                                         convert_to_value(py::object(solution[py::int_(1)]), Form::ordered)};
    });
  }

  /// The skeleton also passes the witness of find_initial_solution(), which needs no such Python method.
  static std::optional<Number> evaluate_witness(const Witness& witness) {
    if (!methods.evaluate_witness) {
      if (!initial_solution || initial_solution->witness != witness) {
        throw InputError("the search needs a method `evaluate_witness`");
      }
      return initial_solution->value;
    }
    return run_user_code([&] {
      return convert_objective(call_function(methods.evaluate_witness, convert_to_object(witness)));
    });
  }

 private:
  static inline std::optional<Solution<Number, Witness>> initial_solution;

  static std::optional<Number> convert_objective(py::handle value) {
    return value.is_none() ? std::nullopt
                           : std::optional(convert_to_number<Number>(value, "an objective value"));
  }

  /// A float is rounded to a weaker integer bound, since it may have a rounding error. A NaN prunes nothing.
  static Number convert_bound(py::handle bound) {
    if constexpr (std::is_integral_v<Number>) {
      if (PyIndex_Check(bound.ptr()) == 0) {
        return round_to_integer(bound, IsMaximized, "a bound");
      }
    }
    return convert_to_number<Number>(bound, "a bound");
  }
};

template <typename Number, bool IsMaximized>
struct OptimizationKind {
  using Options = BranchAndBoundOptions<Number>;

  template <Keys KeyKind>
  using Space = OptimizationTree<Number, IsMaximized, KeyKind>;

  static auto make_search(const Options& options) { return select_skeleton<BranchAndBound, Space>(options); }
};

template <typename Number, bool IsMaximized>
ProgramPointer make_optimization_program() {
  return detail::make_program<PythonProblem<OptimizationKind<Number, IsMaximized>>>();
}

}  // namespace lifeline::python
