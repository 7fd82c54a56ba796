#include "loaded_files.hpp"

#include <link.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "os/import_redirection.hpp"

namespace lifeline::python {
namespace {

constexpr std::array<std::string_view, 5> loading_events{"compile", "ctypes.dlopen", "exec", "import",
                                                         "open"};

/// A hook in Python would also get each call of `id`, and of other frequent functions.
int forward_loading_event(const char* event, PyObject* arguments, void* callback) {
  // The `dlopen` of a `_ctypes` with a search path, as in conda, cannot be redirected.
  if (std::string_view(event).starts_with("ctypes.dlsym")) {
    detail::redirect_signal_functions();
  }
  if (std::ranges::find(loading_events, event) == loading_events.end()) {
    return 0;
  }
  PyObject* const result = PyObject_CallFunction(static_cast<PyObject*>(callback), "sO", event, arguments);
  Py_XDECREF(result);
  return result != nullptr ? 0 : -1;
}

void add_loading_hook(py::object callback) {
  if (PySys_AddAuditHook(forward_loading_event, callback.release().ptr()) != 0) {
    throw py::error_already_set();
  }
}

struct FileOpeningHook {
  initproc initialize_file = nullptr;  ///< The original initializer of `io.FileIO`.
  py::object callback;
};

FileOpeningHook& get_file_opening_hook() {
  static auto& hook = *new FileOpeningHook();  // It outlives the interpreter.
  return hook;
}

int initialize_hooked_file(PyObject* file, PyObject* arguments, PyObject* keywords) {
  constexpr Py_ssize_t argument_count_of_open = 4;
  const auto [initialize_file, callback] = get_file_opening_hook();
  if (callback.is_none() || keywords != nullptr || PyTuple_GET_SIZE(arguments) != argument_count_of_open) {
    return initialize_file(file, arguments, keywords);
  }
  const auto new_arguments =
      py::reinterpret_steal<py::object>(PyObject_Call(callback.ptr(), arguments, nullptr));
  return new_arguments ? initialize_file(file, new_arguments.ptr(), nullptr) : -1;
}

/// Unless it is None, `callback` maps the arguments that `open` passes to `io.FileIO` to a tuple of others.
/// A replacement of `builtins.open` would miss the aliases that exist, and would stay in new ones.
void set_file_opening_hook(py::object callback) {
  FileOpeningHook& hook = get_file_opening_hook();
  hook.callback = std::move(callback);
  if (hook.initialize_file == nullptr) {
    const py::object file_type = py::module_::import("io").attr("FileIO");
    auto* const type = reinterpret_cast<PyTypeObject*>(file_type.ptr());
    hook.initialize_file = std::exchange(type->tp_init, initialize_hooked_file);
  }
}

std::uint64_t count_library_loads() {
  std::uint64_t count = 0;
  ::dl_iterate_phdr(
      [](dl_phdr_info* info, std::size_t /*size*/, void* output) {
        *static_cast<std::uint64_t*>(output) = info->dlpi_adds;
        return 1;
      },
      &count);
  return count;
}

}  // namespace

void define_loaded_files(py::module_& module) {
  module.def("add_loading_hook", add_loading_hook);
  module.def("set_file_opening_hook", set_file_opening_hook);
  module.def("count_library_loads", count_library_loads);
}

}  // namespace lifeline::python
