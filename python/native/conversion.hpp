// Converts between Python objects and the values that nodes process. The functions throw Python's exceptions.
#pragma once

#include <pybind11/pybind11.h>

#include "partial_result.hpp"

namespace lifeline::python {

namespace py = pybind11;

/// `_values.py` has the same constants.
enum class Form : std::uint8_t {
  exact,       ///< convert_to_object() restores the object with its type.
  ordered,     ///< The same, and a NaN is an error.
  key,         ///< Objects that are equal in Python have one encoding, and a NaN is an error.
  json,        ///< Sequences, sets and arrays become lists.
  result_key,  ///< Like `ordered`, and the values are equal if the objects are.
};

Value convert_to_value(py::handle object, Form form);
py::object convert_to_object(const Value& value);

/// Converts the argument of `add`.
PartialResult convert_to_result(py::handle object);

/// Returns the canonical encoding of `key`.
std::string encode_key(py::handle key);

/// Throws OverflowError or TypeError unless a Number holds `object` exactly. `role` names it.
template <typename Number>
Number convert_to_number(py::handle object, const char* role);
template <>
double convert_to_number<double>(py::handle object, const char* role);
template <>
std::int64_t convert_to_number<std::int64_t>(py::handle object, const char* role);

/// Returns the integer next to `object` in the given direction, clamped to 64 bits. A NaN is infinite in that
/// direction. `role` names the object.
std::int64_t round_to_integer(py::handle object, bool rounds_up, const char* role);

/// Takes a new reference from the C API, or throws the pending exception if it is null.
inline py::object take_reference(PyObject* object) {
  if (object == nullptr) [[unlikely]] {
    throw py::error_already_set();
  }
  return py::reinterpret_steal<py::object>(object);
}

/// Returns an attribute of a module of the package. It is never freed, so a static variable can hold it.
inline py::handle import_attribute(const char* module_name, const char* name) {
  return py::object(py::module_::import(module_name).attr(name)).release();
}

}  // namespace lifeline::python
