#include "python_context.hpp"

#include <pybind11/stl.h>

#include <array>

namespace lifeline::python {
namespace {

struct ContextObject {};

/// A failed `add` may have combined a part of its argument, so the task must not go on.
void add_to_result(py::handle addend) {
  PartialResult& result = get_task_context().get_result();
  PartialResult converted = convert_to_result(addend);
  try {
    result.combine(std::move(converted));
  } catch (const std::exception&) {
    set_task_error(std::current_exception());
    throw;
  }
}

/// A call through pybind11 takes about 150 ns, which is half of a small task.
template <void (*Function)(py::handle)>
PyObject* call_fast_method(PyObject* /*self*/, PyObject* argument) try {
  Function(argument);
  Py_RETURN_NONE;
} catch (...) {
  py::detail::translate_exception(std::current_exception());
  return nullptr;
}

void spawn_task(py::handle task) {
  get_task_context().spawn(task);
}

py::object get_round() {
  const py::handle round =
      active_context.set_up != nullptr ? active_context.completed_round : get_task_context().get_round();
  return round ? py::reinterpret_borrow<py::object>(round) : py::none();
}

/// The steady clock is that of `time.monotonic`.
std::optional<double> get_leave_deadline() {
  const auto deadline = get_task_context().get_leave_deadline();
  return deadline ? std::optional(std::chrono::duration<double>(deadline->time_since_epoch()).count())
                  : std::nullopt;
}

}  // namespace

TaskContext& get_task_context() {
  if (active_context.task == nullptr) [[unlikely]] {
    throw std::runtime_error("this operation is available only while `execute` runs");
  }
  return *active_context.task;
}

void define_context(py::module_& module) {
  using Self = const ContextObject&;
  py::class_<ContextObject> type(module, "Context");
  type.def(
          "spawn_unique",
          [](Self, py::handle key, py::handle task) { get_task_context().spawn_unique(key, task); },
          py::arg("key"), py::arg("task"))
      .def(
          "spawn_if_better",
          [](Self, py::handle key, py::handle cost, py::handle task) {
            get_task_context().spawn_if_better(key, convert_to_number<double>(cost, "cost"), task);
          },
          py::arg("key"), py::arg("cost"), py::arg("task"))
      .def(
          "emit",
          [](Self, py::handle solution) {
            if (get_task_context().has_solution_file()) {
              get_task_context().emit(convert_to_value(solution, Form::json));
            }
          },
          py::arg("solution"))
      .def("has_solution_file", [](Self) { return get_task_context().has_solution_file(); })
      .def("should_split", [](Self) { return get_task_context().should_split(); })
      .def("is_leaving", [](Self) { return get_task_context().is_leaving(); })
      .def("get_leave_deadline", [](Self) { return get_leave_deadline(); })
      .def("finish", [](Self) { get_task_context().finish(); })
      .def("get_round", [](Self) { return get_round(); });
  static std::array<PyMethodDef, 2> fast_methods{{{"spawn", call_fast_method<spawn_task>, METH_O, nullptr},
                                                  {"add", call_fast_method<add_to_result>, METH_O, nullptr}}};
  for (PyMethodDef& method : fast_methods) {
    type.attr(method.ml_name) =
        take_reference(PyDescr_NewMethod(reinterpret_cast<PyTypeObject*>(type.ptr()), &method));
  }
  context_object = py::cast(ContextObject()).release();
}

}  // namespace lifeline::python
