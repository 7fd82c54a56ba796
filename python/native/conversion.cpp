#include "conversion.hpp"

#include <cmath>
#include <cstring>

namespace lifeline::python {
namespace {

using Kind = Compound::Kind;

/// Turns a value that contains itself into a RecursionError.
class RecursionScope {
 public:
  RecursionScope() {
    if (Py_EnterRecursiveCall(" while converting a key or a result") != 0) {
      throw py::error_already_set();
    }
  }
  ~RecursionScope() { Py_LeaveRecursiveCall(); }
  RecursionScope(const RecursionScope&) = delete;
  RecursionScope& operator=(const RecursionScope&) = delete;
};

Integer convert_integer(py::handle object) {
  int overflow = 0;
  const std::int64_t small_value = PyLong_AsLongLongAndOverflow(object.ptr(), &overflow);
  if (overflow == 0) {
    return {small_value};
  }
  return {decltype(Integer::value)(take_reference(PyNumber_ToBase(object.ptr(), 16)).cast<std::string>())};
}

Value convert_float(double number, Form form) {
  if (std::isnan(number) && form != Form::exact && form != Form::json) {
    throw py::value_error("a key, a witness or an item that is compared must not contain a NaN");
  }
  if (form == Form::key && std::isfinite(number) && number == std::floor(number)) {
    return {Integer{decltype(Integer::value)(number)}};
  }
  return {number};
}

Form get_key_form(Form form) {
  return form == Form::exact ? Form::ordered : form;
}

Value convert_elements(Kind kind, py::handle container, Form form) {
  std::vector<Value> elements;
  elements.reserve(py::len(container));
  for (const py::handle element : container) {
    elements.push_back(convert_to_value(element, kind == Kind::set ? get_key_form(form) : form));
  }
  Value value = make_compound(kind, std::move(elements));
  if (form == Form::json && kind != Kind::object) {
    std::get<Compound>(value.data).kind = Kind::list;
  }
  return value;
}

Value convert_dict(py::handle dict, Form form) {
  std::vector<Value> entries;
  for (const auto& [key, value] : py::reinterpret_borrow<py::dict>(dict)) {
    entries.push_back(make_entry(convert_to_value(key, get_key_form(form)), convert_to_value(value, form)));
  }
  return make_compound(Kind::dict, std::move(entries));
}

/// `reduce_value` returns a tag and its arguments, or None and a replacement.
Value convert_other(py::handle object, Form form) {
  static const py::handle reduce_value = import_attribute("lifeline._values", "reduce_value");
  const py::tuple reduced = reduce_value(object, static_cast<int>(form));
  if (reduced[0].is_none()) {
    return convert_to_value(reduced[1], form);
  }
  return convert_elements(Kind::object, form == Form::key ? py::make_tuple(reduced[0], reduced[1]) : reduced,
                          form);
}

py::list convert_to_list(const std::vector<Value>& values) {
  py::list list;
  for (const Value& value : values) {
    list.append(convert_to_object(value));
  }
  return list;
}

struct ObjectMaker {
  py::object operator()(std::monostate /*none*/) const { return py::none(); }
  py::object operator()(bool value) const { return py::bool_(value); }
  py::object operator()(double value) const { return py::float_(value); }
  py::object operator()(const std::string& text) const { return py::str(text); }
  py::object operator()(const ByteString& string) const { return py::bytes(string.bytes); }

  py::object operator()(const Integer& integer) const {
    if (integer.value >= INT64_MIN && integer.value <= INT64_MAX) {
      return py::int_(integer.value.convert_to<std::int64_t>());
    }
    const std::string digits = integer.format_hexadecimal();
    return take_reference(PyLong_FromString(digits.c_str(), nullptr, 16));
  }

  py::object operator()(const Compound& compound) const {
    static const py::handle restore_compound = import_attribute("lifeline._values", "restore_compound");
    py::object elements = convert_to_list(compound.elements);
    if (compound.kind == Kind::list) {
      return elements;
    }
    return compound.kind == Kind::tuple ? py::tuple(elements)
                                        : restore_compound(static_cast<int>(compound.kind), elements);
  }
};

/// Requires a contiguous array of Number in the byte order of the machine. It may be unaligned.
template <typename Number>
PartialResult convert_array(const py::buffer& array) {
  const py::buffer_info buffer = array.request();
  std::vector<Number> elements(buffer.size);
  if (!elements.empty()) {
    std::memcpy(elements.data(), buffer.ptr, elements.size() * sizeof(Number));
  }
  return {ArraySum{.shape = {buffer.shape.begin(), buffer.shape.end()}, .elements = std::move(elements)}};
}

template <typename Reducer>
PartialResult make_extremum(py::handle object) {
  Reducer extremum;
  extremum.value = convert_to_value(object, Form::ordered);
  return {std::move(extremum)};
}

/// `reduce_addend` returns the name of a reducer and its arguments.
PartialResult convert_other_addend(py::handle object) {
  static const py::handle reduce_addend = import_attribute("lifeline._values", "reduce_addend");
  const py::tuple reduced = reduce_addend(object);
  const auto name = reduced[0].cast<std::string_view>();
  if (name == "minimum") {
    return make_extremum<Minimum<Value>>(reduced[1]);
  }
  if (name == "maximum") {
    return make_extremum<Maximum<Value>>(reduced[1]);
  }
  if (name == "top") {
    return {TopItems{reduced[2].cast<std::uint64_t>(),
                     reduced[3].cast<bool>(),
                     {convert_to_value(reduced[1], Form::ordered)}}};
  }
  if (name == "float64") {
    return convert_array<double>(reduced[1]);
  }
  return name == "int64" ? convert_array<std::int64_t>(reduced[1]) : convert_to_result(reduced[1]);
}

/// A subclass may be an enum, or compare in its own way. That of NumPy is frequent, and does neither.
bool is_plain_float(PyObject* object) {
  return PyFloat_CheckExact(object) ||
         (PyFloat_Check(object) && std::string_view(Py_TYPE(object)->tp_name) == "numpy.float64");
}

/// Whether the class of `object` is `type`, or a subclass that overrides no comparison.
bool is_compared_as(PyObject* object, PyTypeObject& type) {
  return PyObject_TypeCheck(object, &type) && Py_TYPE(object)->tp_richcompare == type.tp_richcompare;
}

[[noreturn]] void throw_inexact_number(PyObject* type, py::handle object, const char* role,
                                       const char* expectation) {
  PyErr_Format(type, "%s must be %s, got %R", role, expectation, object.ptr());
  throw py::error_already_set();
}

}  // namespace

Value convert_to_value(py::handle object, Form form) {
  PyObject* const pointer = object.ptr();
  if (object.is_none()) {
    return {};
  }
  if (PyLong_CheckExact(pointer) || PyBool_Check(pointer)) {
    return PyBool_Check(pointer) && form != Form::key ? Value{pointer == Py_True}
                                                      : Value{convert_integer(object)};
  }
  if (is_plain_float(pointer)) {
    return convert_float(PyFloat_AS_DOUBLE(pointer), form);
  }
  if (PyUnicode_CheckExact(pointer)) {
    return {std::string(py::reinterpret_borrow<py::str>(object))};
  }
  if (PyBytes_CheckExact(pointer)) {
    return {ByteString{py::reinterpret_borrow<py::bytes>(object)}};
  }
  const RecursionScope scope;
  if (PyTuple_CheckExact(pointer) || is_compared_as(pointer, PyList_Type)) {
    return convert_elements(PyList_Check(pointer) ? Kind::list : Kind::tuple, object, form);
  }
  if (is_compared_as(pointer, PyFrozenSet_Type) || is_compared_as(pointer, PySet_Type)) {
    return convert_elements(Kind::set, object, form);
  }
  return PyDict_CheckExact(pointer) ? convert_dict(object, form) : convert_other(object, form);
}

py::object convert_to_object(const Value& value) {
  return std::visit(ObjectMaker(), value.data);
}

PartialResult convert_to_result(py::handle object) {
  PyObject* const pointer = object.ptr();
  if (PyLong_Check(pointer)) {
    return {convert_integer(object)};
  }
  if (PyFloat_Check(pointer)) {
    return {PyFloat_AS_DOUBLE(pointer)};
  }
  if (object.is_none()) {
    return {};
  }
  const RecursionScope scope;
  if (PyDict_Check(pointer)) {
    std::map<Value, PartialResult> map;
    for (const auto& [key, value] : py::reinterpret_borrow<py::dict>(object)) {
      map[convert_to_value(key, Form::result_key)].combine(convert_to_result(value));
    }
    return {std::move(map)};
  }
  if (PyAnySet_Check(pointer)) {
    std::set<Value> set;
    for (const py::handle element : object) {
      set.insert(convert_to_value(element, Form::result_key));
    }
    return {std::move(set)};
  }
  if (PyTuple_Check(pointer) || PyList_Check(pointer)) {
    ResultSequence sequence{PyList_Check(pointer) ? Kind::list : Kind::tuple};
    for (const py::handle element : object) {
      sequence.elements.push_back(convert_to_result(element));
    }
    return {std::move(sequence)};
  }
  return convert_other_addend(object);
}

std::string encode_key(py::handle key) {
  return detail::encode(convert_to_value(key, Form::key));
}

template <>
double convert_to_number<double>(py::handle object, const char* role) {
  if (PyFloat_Check(object.ptr())) {
    return PyFloat_AS_DOUBLE(object.ptr());
  }
  if (PyNumber_Check(object.ptr()) == 0) {
    throw_inexact_number(PyExc_TypeError, object, role, "a number");
  }
  const double number = PyFloat_AS_DOUBLE(take_reference(PyNumber_Float(object.ptr())).ptr());
  // Python compares an int with a float exactly, and NumPy does not.
  if (std::abs(number) >= 0x1p53 && PyIndex_Check(object.ptr()) != 0 &&
      !take_reference(PyNumber_Index(object.ptr())).equal(py::float_(number))) {
    throw_inexact_number(PyExc_OverflowError, object, role,
                         "exact as a float, unless a BranchAndBound has `value_type = int`");
  }
  return number;
}

template <>
std::int64_t convert_to_number<std::int64_t>(py::handle object, const char* role) {
  const py::object integer =
      PyNumber_Check(object.ptr()) != 0 ? take_reference(PyNumber_Long(object.ptr())) : py::object();
  if (!integer || !integer.equal(object)) {
    throw_inexact_number(PyExc_TypeError, object, role, "an integer");
  }
  int overflow = 0;
  const std::int64_t number = PyLong_AsLongLongAndOverflow(integer.ptr(), &overflow);
  if (overflow != 0) {
    throw_inexact_number(PyExc_OverflowError, object, role, "from -2**63 to 2**63 - 1");
  }
  return number;
}

std::int64_t round_to_integer(py::handle object, bool rounds_up, const char* role) {
  const auto number = convert_to_number<double>(object, role);
  if (std::abs(number) < 0x1p53) {  // Rounding to `number` has passed no integer.
    return static_cast<std::int64_t>(rounds_up ? std::ceil(number) : std::floor(number));
  }
  if (!std::isfinite(number)) {
    return (std::isnan(number) ? rounds_up : number > 0) ? INT64_MAX : INT64_MIN;
  }
  py::object integer = take_reference(PyNumber_Long(object.ptr()));
  if (rounds_up ? object > integer : object < integer) {
    integer = integer + py::int_(rounds_up ? 1 : -1);
  }
  int overflow = 0;
  const std::int64_t result = PyLong_AsLongLongAndOverflow(integer.ptr(), &overflow);
  if (overflow != 0) {
    return overflow > 0 ? INT64_MAX : INT64_MIN;
  }
  return result;
}

}  // namespace lifeline::python
