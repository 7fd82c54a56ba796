#include "loaded_files.hpp"

#include <link.h>

#include <algorithm>
#include <array>
#include <string_view>

namespace lifeline::python {
namespace {

constexpr std::array<std::string_view, 5> loading_events{"compile", "ctypes.dlopen", "exec", "import",
                                                         "open"};

/// A hook in Python would also get each call of `id`, and of other frequent functions.
int forward_loading_event(const char* event, PyObject* arguments, void* callback) {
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
  module.def("count_library_loads", count_library_loads);
}

}  // namespace lifeline::python
