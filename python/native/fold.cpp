// `lifeline.Fold`.
#include "tree.hpp"

namespace lifeline::python {
namespace {

/// A Python object that stays encoded until a worker needs it, since nodes merge results without the search.
class DeferredObject {
 public:
  DeferredObject() = default;
  explicit DeferredObject(py::object object) : value_{{std::move(object), {}}} {}
  explicit DeferredObject(PythonValue state) : value_(std::move(state)) {}

  [[nodiscard]] py::object get_object() const {
    return encoding_.empty() ? value_.get_object() : detail::decode<PythonValue>(encoding_).get_object();
  }

  void encode(Encoder& encoder) const { encoder.write(value_.object ? detail::encode(value_) : encoding_); }

  void decode(Decoder& decoder) {
    value_ = {};
    decoder.read_into(encoding_);
  }

  [[nodiscard]] Value report() const {
    return run_user_code([&] { return convert_to_value(get_object(), Form::exact); });
  }

 private:
  PythonValue value_;
  detail::Bytes encoding_;
};

struct FoldOperation {
  static constexpr bool needs_worker_process = true;

  DeferredObject state;  ///< Null if no method takes it.

  void combine(DeferredObject& total, const DeferredObject& value) const {
    total = DeferredObject(run_user_code([&] {
      return methods.combine_values
                 ? call_function(methods.combine_values, state.get_object(), total.get_object(),
                                 value.get_object())
                 : take_reference(PyNumber_Add(total.get_object().ptr(), value.get_object().ptr()));
    }));
  }

  [[nodiscard]] DeferredObject finish(DeferredObject total) const {
    if (!methods.finish_value) {
      return total;
    }
    return DeferredObject(run_user_code(
        [&] { return call_function(methods.finish_value, state.get_object(), total.get_object()); }));
  }
};

template <Keys KeyKind>
struct FoldTree : Tree<KeyKind> {
  using Base = Tree<KeyKind>;
  using State = typename Base::State;
  using Value = DeferredObject;

  static bool make_next_child(State& parent, State& child) { return Base::take_child(parent, child); }

  static FoldOperation get_operation(const State& state) {
    return {methods.combine_values || methods.finish_value ? DeferredObject(state.value) : DeferredObject()};
  }

  static Value get_initial_value(const State& state) {
    return Base::call_method(methods.get_initial_value, state,
                             [](py::object value) { return DeferredObject(std::move(value)); });
  }
};

struct FoldKind {
  using Options = NoOptions;

  static auto make_search(NoOptions /*options*/) { return select_skeleton_without_costs<Fold, FoldTree>(); }
};

}  // namespace

ProgramPointer make_fold_program() {
  return detail::make_program<PythonProblem<FoldKind>>();
}

}  // namespace lifeline::python
