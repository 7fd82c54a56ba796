// `lifeline.Decision`.
#include "tree.hpp"

namespace lifeline::python {
namespace {

template <Keys KeyKind>
struct DecisionTree : Tree<KeyKind> {
  using Base = Tree<KeyKind>;
  using State = typename Base::State;

  static bool make_next_child(State& parent, State& child) { return Base::take_child(parent, child); }

  static bool is_solution(const State& state) {
    return Base::call_method(methods.is_solution, state,
                             [](const py::object& answer) -> bool { return py::bool_(answer); });
  }
};

struct DecisionKind {
  using Options = NoOptions;

  static auto make_search(NoOptions /*options*/) { return select_skeleton<Decision, DecisionTree>(); }
};

}  // namespace

ProgramPointer make_decision_program() {
  return detail::make_program<PythonProblem<DecisionKind>>();
}

}  // namespace lifeline::python
