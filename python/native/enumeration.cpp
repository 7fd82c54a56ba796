// `lifeline.Enumeration`.
#include "tree.hpp"

namespace lifeline::python {
namespace {

template <Keys KeyKind>
struct EnumerationTree : Tree<KeyKind> {
  using Base = Tree<KeyKind>;
  using State = typename Base::State;
  using Result = PartialResult;

  static bool make_next_child(State& parent, State& child) { return Base::take_child(parent, child); }

  static void visit(const State& state, Result& result) {
    result.combine(Base::call_method(methods.visit, state, convert_to_result));
  }

  static std::optional<Value> get_solution(const State& state) {
    if (!methods.get_solution) {
      return std::nullopt;
    }
    return Base::call_method(methods.get_solution, state, [](py::handle solution) {
      return solution.is_none() ? std::nullopt : std::optional(convert_to_value(solution, Form::json));
    });
  }
};

struct EnumerationKind {
  using Options = NoOptions;

  static auto make_search(NoOptions /*options*/) {
    return select_skeleton_without_costs<Enumeration, EnumerationTree>();
  }
};

}  // namespace

ProgramPointer make_enumeration_program() {
  return detail::make_program<PythonProblem<EnumerationKind>>();
}

}  // namespace lifeline::python
