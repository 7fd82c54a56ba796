// The extension module `lifeline._native`.
#include <dlfcn.h>
#include <pybind11/stl.h>
#include <unistd.h>

#include <map>

#include "instances/dispatching_program.hpp"
#include "job_state.hpp"
#include "launcher/child_processes.hpp"
#include "loaded_files.hpp"
#include "object_parts.hpp"
#include "os/program_fingerprint.hpp"
#include "processes/template_server.hpp"
#include "programs.hpp"
#include "python_context.hpp"

namespace lifeline::python {
namespace {

ProgramPointer make_program(const std::string& kind) {
  const std::map<std::string, ProgramPointer (*)()> factories{
      {"search", make_search_program},
      {"rounds", make_rounds_program},
      {"enumeration", make_enumeration_program},
      {"decision", make_decision_program},
      {"fold", make_fold_program},
      {"minimize-float", make_optimization_program<double, false>},
      {"maximize-float", make_optimization_program<double, true>},
      {"minimize-int", make_optimization_program<std::int64_t, false>},
      {"maximize-int", make_optimization_program<std::int64_t, true>}};
  return factories.at(kind)();
}

pid_t fork_interpreter_with(pid_t (*fork_process)()) {
  PyOS_BeforeFork();
  const pid_t pid = fork_process();
  const int fork_error = errno;
  pid == 0 ? PyOS_AfterFork_Child() : PyOS_AfterFork_Parent();
  errno = fork_error;
  return pid;
}

pid_t fork_interpreter() {
  return fork_interpreter_with(::fork);
}

bool prepare_forks() {
  return import_attribute("lifeline._worker_state", "fork_policy").attr("prepare_forks")().cast<bool>();
}

void destroy_workers() {
  py::module_::import("lifeline._workers").attr("destroy_workers")();
}

void verify_state() {
  static const py::handle verify_tasks = import_attribute("lifeline._task_monitor", "verify_tasks");
  run_user_code([] { call_function(verify_tasks); });
}

/// Skips the handlers of `pthread_atfork`. Returns -1 on failure, as before glibc 2.34.
pid_t fork_without_handlers() {
  void* const function = ::dlsym(RTLD_DEFAULT, "_Fork");
  return function != nullptr ? fork_interpreter_with(reinterpret_cast<pid_t (*)()>(function)) : -1;
}

/// `state` has the arguments of make_persistent_id_filter().
PyObject* filter_persistent_id(PyObject* state, PyObject* value) {
  if (is_scalar(value) || PyTuple_CheckExact(value)) {
    Py_RETURN_NONE;
  }
  const auto id = py::reinterpret_steal<py::object>(PyLong_FromVoidPtr(value));
  if (id && !PyAnySet_Check(value) && PyDict_Contains(PyTuple_GET_ITEM(state, 1), id.ptr()) == 0) {
    Py_RETURN_NONE;
  }
  return id ? PyObject_CallOneArg(PyTuple_GET_ITEM(state, 0), value) : nullptr;
}

/// Returns a `persistent_id` that calls `function` only for a set, or for an object whose id is in `objects`.
/// A pickler passes it every number and string.
py::object make_persistent_id_filter(const py::object& function, const py::dict& objects) {
  static PyMethodDef definition{"persistent_id", filter_persistent_id, METH_O, nullptr};
  return take_reference(PyCFunction_New(&definition, py::make_tuple(function, objects).ptr()));
}

/// `command` starts this program again. `arguments` begin with the name that messages show.
int run_program(const std::string& kind, std::vector<std::string> command,
                const std::vector<std::string>& arguments) {
  static std::string program_name;
  program_name = arguments.at(0);
  program_invocation_name = program_name.data();
  program_invocation_short_name = const_cast<char*>("lifeline");
  detail::get_program_command() = std::move(command);
  const ProgramPointer program = make_program(kind);
  if (detail::is_template_process()) {
    import_attribute("lifeline._retained_sources",
                     "retain_sources")(py::module_::import("sys").attr("argv")[py::int_(2)]);
    detail::serve_template(*detail::add_instance_support(program), {.fork_process = fork_interpreter,
                                                                    .is_forkable = prepare_forks,
                                                                    .verify_state = verify_state,
                                                                    .destroy_workers = destroy_workers});
  }
  std::vector<const char*> words(arguments.size());
  std::ranges::transform(arguments, words.begin(), [](const std::string& word) { return word.c_str(); });
  return detail::run_program(program, static_cast<int>(words.size()), words.data());
}

}  // namespace

}  // namespace lifeline::python

PYBIND11_MODULE(_native, module) {
  using namespace lifeline::python;
  module.attr("version") = LIFELINE_VERSION;
  module.def("run_program", run_program);
  module.def("set_program_identity", lifeline::detail::set_program_identity);
  module.def("fork_without_handlers", fork_without_handlers);
  module.def("make_persistent_id_filter", make_persistent_id_filter);
  module.def("format_value",
             [](py::handle value) { return convert_to_value(value, Form::ordered).report(); });
  define_context(module);
  define_job_readers(module);
  define_loaded_files(module);
  define_objects(module);
  define_task_copies(module);
}
