#include "job_state.hpp"

#include <pybind11/stl.h>

#include "instances/instance_list.hpp"
#include "os/system.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::python {
namespace {

/// Raises OSError, whose message may have a path that is not UTF-8.
auto read_without_lock(const auto& read_files) {
  try {
    const py::gil_scoped_release release;
    return read_files();
  } catch (const std::runtime_error& error) {
    PyErr_SetObject(PyExc_OSError, take_reference(PyUnicode_DecodeFSDefault(error.what())).ptr());
    throw py::error_already_set();
  }
}

/// Returns the fields of `JobState` in _directory.py.
py::tuple read_job_state(const std::string& path) {
  const detail::DirectoryState state =
      read_without_lock([&] { return detail::JobDirectory(path).read_unchecked_state(); });
  return py::make_tuple(state.get_fingerprints().problem,
                        state.result ? py::object(py::bytes(state.result->text)) : py::none(),
                        state.has_damaged_result);
}

/// Returns PythonProblem::definition, which may follow a solution path, and the index of an instance.
std::optional<detail::BytesView> find_definition(detail::BytesView problem) {
  try {
    Decoder decoder(problem);
    for (int field_index = 0; field_index < 2; ++field_index) {
      const auto field = decoder.read<detail::BytesView>();
      if (field.starts_with("{\"") || field.starts_with("0 {\"")) {
        return field.substr(field.find('{'));
      }
    }
  } catch (const DecodeError&) {  // NOLINT(bugprone-empty-catch): it is the problem of another program.
  }
  return std::nullopt;
}

std::optional<py::bytes> read_recorded_definition(const std::string& path) {
  std::optional<detail::Bytes> problem = read_without_lock([&] {
    const detail::JobDirectory directory(path);
    return read_recorded_problem(directory, directory.read_unchecked_state());
  });
  if (problem && detail::InstanceList::is_encoded_list(*problem)) {
    problem = detail::InstanceList::decode_list(*problem).get_problem(0);
  }
  const std::optional<detail::BytesView> definition = problem ? find_definition(*problem) : std::nullopt;
  return definition ? std::optional(py::bytes(*definition)) : std::nullopt;
}

}  // namespace

void define_job_readers(py::module_& module) {
  module.def("compute_fingerprint", detail::compute_fingerprint);
  module.def("read_job_state", read_job_state);
  module.def("read_recorded_definition", read_recorded_definition);
}

}  // namespace lifeline::python
