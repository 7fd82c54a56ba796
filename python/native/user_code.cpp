#include "user_code.hpp"

#include <marshal.h>

#include <algorithm>
#include <span>

#include "lifeline/objects/future.hpp"
#include "object_parts.hpp"
#include "python_context.hpp"

namespace lifeline::python {
namespace {

/// Later versions encode which parts of a value are identical objects.
constexpr int marshal_version = 2;
constexpr int max_plain_depth = 8;

std::exception_ptr task_error;  // NOLINT(bugprone-throw-keyword-missing)

/// Whether `marshal` reproduces `object`. That takes a tenth of the time of a pickler.
bool is_plain(PyObject* object, int depth = 0) {
  if (PyTuple_CheckExact(object)) {
    return depth < max_plain_depth &&
           std::ranges::all_of(
               std::span(PySequence_Fast_ITEMS(object), PyTuple_GET_SIZE(object)),
               [depth](PyObject* element) { return is_plain(element, depth + 1); });
  }
  return is_scalar(object);
}

void encode_value(const TaskCopy& value, bool is_stored, Encoder& encoder) {
  run_user_code([&] {
    static const py::handle encode_copy = import_attribute("lifeline._tasks", "encode_copy");
    PyObject* const object = value.object ? value.object.ptr() : Py_None;
    const bool is_marshaled = is_plain(object);
    const TaskCopy copy = is_marshaled ? TaskCopy() : make_canonical_copy(value);
    const py::bytes bytes =
        is_marshaled ? take_reference(PyMarshal_WriteObjectToString(object, marshal_version))
                     : call_function(encode_copy, copy.object, py::bool_(static_cast<bool>(copy.references)),
                                     py::bool_(is_stored));
    encoder.write(std::pair(is_marshaled, std::string_view(bytes)));
  });
}

/// Whether Python code has called the library, in a task, in set-up code or in a client.
bool is_called_by_python() {
  return active_context.task != nullptr || active_context.set_up != nullptr || !methods.make_root;
}

}  // namespace

void throw_user_error(const py::error_already_set& error) {
  if (is_called_by_python()) {
    throw error;
  }
  try {
    check_task_error();
  } catch (const ObjectError&) {
    throw;
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): `error` has the traceback too.
  }
  static const py::handle record_exception = import_attribute("lifeline._errors", "record_exception");
  throw std::runtime_error(
      record_exception(error.value(), error.trace() ? error.trace() : py::none()).cast<std::string>());
}

void set_task_error(std::exception_ptr error) {
  task_error = std::move(error);
}

void check_task_error() {
  if (task_error) [[unlikely]] {
    std::rethrow_exception(std::exchange(task_error, nullptr));
  }
}

void PythonValue::encode(Encoder& encoder) const {
  encode_value(*this, false, encoder);
}

void PythonValue::decode(Decoder& decoder) {
  const auto is_marshaled = decoder.read<bool>();
  const auto bytes = decoder.read<detail::BytesView>();
  run_user_code([&] {
    if (is_marshaled) {
      *this = {{take_reference(PyMarshal_ReadObjectFromString(bytes.data(), std::ssize(bytes))), {}}};
      return;
    }
    static const py::handle decode_task = import_attribute("lifeline._tasks", "decode_with_references");
    const py::tuple pair = call_function(decode_task, py::bytes(bytes));
    *this = {{pair[0], py::len(pair[1]) != 0 ? py::object(pair[1]) : py::object()}};
  });
}

std::string encode_stored_value(py::handle object) {
  detail::Bytes bytes;
  Encoder encoder(bytes);
  encode_value({py::reinterpret_borrow<py::object>(object), {}}, true, encoder);
  return bytes;
}

std::string PythonValue::report() const {
  const py::gil_scoped_acquire lock;  // A crash handler may interrupt a library that has released it.
  return run_user_code([&] { return object ? std::string(py::repr(object)) : std::string(); });
}

void load_methods(const std::string& definition) try {
  const py::dict members = import_attribute("lifeline._loading", "load_search")(py::bytes(definition));
  const auto find_method = [&](const char* name) {  // `_loading.py` keeps the latest members alive.
    return members.contains(name) ? py::handle(members[name].ptr()) : py::handle();
  };
  methods = {.make_root = find_method("make_root"),
             .execute = find_method("execute"),
             .get_priority = find_method("get_priority"),
             .set_up = find_method("set_up"),
             .set_up_next_round = find_method("set_up_next_round"),
             .report = find_method("report"),
             .make_children = find_method("make_children"),
             .get_key = find_method("get_key"),
             .get_cost = find_method("get_cost"),
             .visit = find_method("visit"),
             .get_solution = find_method("get_solution"),
             .is_solution = find_method("is_solution"),
             .get_witness = find_method("get_witness"),
             .get_value = find_method("get_value"),
             .get_bound = find_method("get_bound"),
             .get_proven_bound = find_method("get_proven_bound"),
             .find_initial_solution = find_method("find_initial_solution"),
             .evaluate_witness = find_method("evaluate_witness"),
             .get_initial_value = find_method("get_initial_value"),
             .combine_values = find_method("combine_values"),
             .finish_value = find_method("finish_value"),
             .preserves_spawn_order = members["preserves_spawn_order"].cast<bool>(),
             .takes_threshold = members["takes_threshold"].cast<bool>()};
} catch (const py::error_already_set& error) {
  throw InputError(std::string("cannot load the search: ") + error.what());
}

}  // namespace lifeline::python
