// Calls the user's search. Only the main thread of a process does that, and it never releases the GIL.
#pragma once

#include <array>

#include "task_copy.hpp"

namespace lifeline::python {

/// Throws a std::runtime_error with the traceback of `error`, unless the task was rolled back.
[[noreturn]] void throw_user_error(const py::error_already_set& error);

/// Makes the running user code end with `error`, even if it catches the Python exception that it gets.
void set_task_error(std::exception_ptr error);

/// Throws the exception of set_task_error(), if there is one.
void check_task_error();

/// Counts the calls of run_user_code(), outside of which no object changes.
inline std::uint64_t user_call_count = 0;

/// Returns `function()`, and turns a Python exception into one that can fail the job.
auto run_user_code(const auto& function) {
  ++user_call_count;
  try {
    return function();
  } catch (const py::error_already_set& error) {
    throw_user_error(error);
  } catch (const py::builtin_exception& error) {
    error.set_error();
    throw_user_error(py::error_already_set());
  }
}

/// Unlike the call operator of pybind11, this builds no tuple.
template <typename... Arguments>
py::object call_function(py::handle function, const Arguments&... arguments) {
  std::array<PyObject*, sizeof...(arguments) + 1> pointers{nullptr, arguments.ptr()...};
  return take_reference(PyObject_Vectorcall(function.ptr(), pointers.data() + 1,
                                            sizeof...(arguments) | PY_VECTORCALL_ARGUMENTS_OFFSET, nullptr));
}

/// A task, a state or a round. It is pickled only when it leaves its worker.
struct PythonValue : TaskCopy {
  /// The call of run_user_code() at whose start `references` are known to be unchanged.
  std::uint64_t unchanged_call_index = 0;

  /// Returns the argument for a method. Call it within run_user_code(), before any user code.
  [[nodiscard]] py::object get_object() const {
    return references && unchanged_call_index != user_call_count ? restore_task(*this) : object;
  }

  /// Ends a call of run_user_code(). `argument` is from get_object(), and a method may have changed it.
  void keep_changes(const py::object& argument) {
    if (!references) [[likely]] {
      return;
    }
    if (!argument.is(object) || has_changed_reference(*this)) {
      *this = {copy_task(argument)};
    }
    unchanged_call_index = user_call_count + 1;
  }

  void encode(Encoder& encoder) const;
  void decode(Decoder& decoder);

  /// Returns its `repr`, for the description of a failed task.
  [[nodiscard]] std::string report() const;
};

/// Returns an encoding of a PythonValue that a client can decode too, although it does not have the search.
std::string encode_stored_value(py::handle object);

/// The callables that `_loading.load_search` returns. An optional method that the search lacks is null.
struct Methods {
  py::handle make_root, execute, get_priority, set_up, set_up_next_round, report;
  py::handle make_children, get_key, get_cost, visit, get_solution, is_solution, get_witness;
  py::handle get_value, get_bound, get_proven_bound, find_initial_solution, evaluate_witness;
  py::handle get_initial_value, combine_values, finish_value;
  bool preserves_spawn_order = false;
  bool takes_threshold = false;
};

/// A process runs one search at a time, whose methods load_methods() stores here.
inline Methods methods;

/// Throws InputError if this machine cannot load `definition`, or has other source code.
void load_methods(const std::string& definition);

}  // namespace lifeline::python
