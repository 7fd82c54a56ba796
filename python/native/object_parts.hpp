// Takes Python objects apart, to copy a task and to find the changes of the search's objects.
#pragma once

#include <vector>

#include "conversion.hpp"

namespace lifeline::python {

/// `_copying.py` has the same constants. An object of the first four cannot change, although its parts may.
enum class Category : std::uint8_t {
  immutable,  ///< It has no parts.
  tuple,
  frozen_set,
  frozen_instance,
  list,
  dict,
  set,
  array,  ///< It has numbers or strings, and no parts.
  instance,
  reducible,
};

struct Layout {
  Category category = Category::immutable;
  std::vector<Py_ssize_t> slot_offsets;
  bool has_plain_identity = false;  ///< An instance is equal only to itself.
  bool has_exact_reduction = true;  ///< Its class is the user's or a container, and not a library's.
  /// For a frozen instance with a `cached_property`: the layout after allow_cached_changes().
  const Layout* mutable_layout = nullptr;
};

using Parts = std::vector<py::object>;

/// The indices of a reducible object's parts.
enum ReductionIndex : std::uint8_t { function_index, arguments_index, state_index, setter_index = 5 };

inline bool is_scalar(PyObject* object) {
  return PyLong_CheckExact(object) || PyFloat_CheckExact(object) || PyUnicode_CheckExact(object) ||
         PyBytes_CheckExact(object) || PyBool_Check(object) || object == Py_None;
}

inline PyObject*& get_slot(PyObject* instance, Py_ssize_t offset) {
  return *reinterpret_cast<PyObject**>(reinterpret_cast<char*>(instance) + offset);
}

/// Returns `vars(instance)`, or null.
py::object find_instance_dict(PyObject* instance);

const Layout& get_layout(PyObject* object);

/// Treats a frozen instance with a `cached_property` as mutable, so that the check of set-up code reaches its
/// cached values. It must never be freed.
void allow_cached_changes(PyObject* object);

/// The parts of a dict are its keys and values in turn. Those of an instance are its slots, which may be
/// null, and then those of its dict. A reducible object has none if all copies share it.
void append_parts(PyObject* object, const Layout& layout, Parts& parts);

/// Whether neither `object` nor a part can change. It is false for one that is nested too deeply to tell.
bool is_immutable(PyObject* object);

/// Makes is_immutable() true for `object` at no cost, until other objects displace it.
void remember_immutable(PyObject* object);

/// Returns null unless `object` is a list or a set of scalars.
py::object copy_scalar_container(PyObject* object);

py::object copy_array(PyObject* array);
/// Covers the shape, the type and the elements.
std::size_t hash_array(PyObject* array);
bool has_same_elements(PyObject* array, PyObject* other_array);

/// The copy has the hash table of `set`, and therefore its order.
py::object copy_set(PyObject* set);

}  // namespace lifeline::python
