#include "object_parts.hpp"

#include <pybind11/numpy.h>
#include <structmember.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>
#include <unordered_map>
#include <unordered_set>

namespace lifeline::python {
namespace {

constexpr int max_immutable_depth = 8;
constexpr Py_ssize_t min_remembered_size = 32;
constexpr std::size_t remembered_object_count = 256;
constexpr int contiguous_flags =
    py::detail::npy_api::NPY_ARRAY_C_CONTIGUOUS_ | py::detail::npy_api::NPY_ARRAY_F_CONTIGUOUS_;

const Layout immutable_layout;
const Layout tuple_layout{.category = Category::tuple};
const Layout reducible_layout{.category = Category::reducible};

/// Each has a reference, so that no other object gets its address.
std::array<PyObject*, remembered_object_count> remembered_objects;

PyObject*& get_remembered_object(PyObject* object) {
  const std::uint64_t hash = reinterpret_cast<std::uintptr_t>(object) * 0x9e3779b97f4a7c15U;
  return remembered_objects[(hash >> 32U) % remembered_object_count];
}

Layout classify_type(PyTypeObject* type) {
  static const py::handle classify = import_attribute("lifeline._copying", "classify_type");
  const py::tuple fields = classify(py::handle(reinterpret_cast<PyObject*>(type)));
  Layout layout{.category = static_cast<Category>(fields[0].cast<int>()),
                .has_plain_identity = fields[2].cast<bool>(),
                .has_exact_reduction = fields[3].cast<bool>()};
  for (const py::handle slot : fields[1]) {
    layout.slot_offsets.push_back(reinterpret_cast<PyMemberDescrObject*>(slot.ptr())->d_member->offset);
  }
  if (layout.category == Category::frozen_instance && fields[4].cast<bool>()) {
    auto* const mutable_layout = new Layout(layout);
    mutable_layout->category = Category::instance;
    layout.mutable_layout = mutable_layout;
  }
  return layout;
}

std::unordered_set<PyObject*>& get_mutable_frozen_instances() {
  static auto& instances = *new std::unordered_set<PyObject*>();
  return instances;
}

const Layout& get_type_layout(PyTypeObject* type) {
  static auto& layouts = *new std::unordered_map<PyTypeObject*, Layout>();
  static const std::pair<PyTypeObject* const, Layout>* recent_entry = nullptr;
  if (recent_entry != nullptr && recent_entry->first == type) {
    return recent_entry->second;
  }
  auto entry = layouts.find(type);
  if (entry == layouts.end()) [[unlikely]] {
    entry = layouts.emplace(type, classify_type(type)).first;
    Py_INCREF(type);
  }
  recent_entry = &*entry;
  return entry->second;
}

/// Whether no array or buffer can change the elements.
bool is_read_only(PyObject* array) {
  const auto* fields = py::detail::array_proxy(array);
  if ((fields->flags & py::detail::npy_api::NPY_ARRAY_WRITEABLE_) != 0) {
    return false;
  }
  return fields->base == nullptr || PyBytes_CheckExact(fields->base) ||
         (Py_TYPE(fields->base) == Py_TYPE(array) && is_read_only(fields->base));
}

const Layout& get_array_layout(PyObject* array, const Layout& layout) {
  const char kind = py::detail::array_descriptor_proxy(py::detail::array_proxy(array)->descr)->kind;
  if (std::string_view("biufcSUmM").find(kind) == std::string_view::npos) {
    return reducible_layout;
  }
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): layouts are never freed.
  return is_read_only(array) ? immutable_layout : layout;
}

void append_entries(PyObject* dict, Parts& parts) {
  PyObject* key = nullptr;
  PyObject* value = nullptr;
  for (Py_ssize_t position = 0; dict != nullptr && PyDict_Next(dict, &position, &key, &value) != 0;) {
    parts.push_back(py::reinterpret_borrow<py::object>(key));
    parts.push_back(py::reinterpret_borrow<py::object>(value));
  }
}

void append_elements(py::handle iterable, Parts& parts) {
  for (const py::handle element : iterable) {
    parts.push_back(py::reinterpret_borrow<py::object>(element));
  }
}

std::span<PyObject*> get_elements(PyObject* sequence) {
  return {PySequence_Fast_ITEMS(sequence), static_cast<std::size_t>(Py_SIZE(sequence))};
}

std::span<setentry> get_table(PyObject* set) {
  const auto& fields = *reinterpret_cast<PySetObject*>(set);
  return {fields.table, static_cast<std::size_t>(fields.mask) + 1};
}

/// A hash of -1 marks a removed element.
bool has_element(const setentry& entry) {
  return entry.key != nullptr && entry.hash != -1;
}

bool is_immutable_to_depth(PyObject* object, int depth);

bool is_short_tuple(PyObject* object) {
  return PyTuple_CheckExact(object) && Py_SIZE(object) < min_remembered_size;
}

[[gnu::always_inline]] inline bool is_immutable_part(PyObject* part, int depth) {
  const auto is_scalar_element = [](PyObject* element) { return is_scalar(element); };
  return part == nullptr || is_scalar(part) ||
         (is_short_tuple(part) && std::ranges::all_of(get_elements(part), is_scalar_element)) ||
         is_immutable_to_depth(part, depth - 1);
}

/// An instance has no dict until one is requested, and the collector's traversal requests none.
bool has_scalar_attributes(PyObject* instance) {
  const visitproc visit = [](PyObject* part, void* type) { return is_scalar(part) || part == type ? 0 : 1; };
  PyTypeObject* const type = Py_TYPE(instance);
  return PyType_IS_GC(type) && type->tp_traverse(instance, visit, type) == 0;
}

bool has_immutable_attributes(PyObject* instance, const Layout& layout, int depth) {
  if (has_scalar_attributes(instance)) {
    return true;
  }
  const py::object dict = find_instance_dict(instance);
  PyObject* value = nullptr;
  for (Py_ssize_t position = 0; dict && PyDict_Next(dict.ptr(), &position, nullptr, &value) != 0;) {
    if (!is_immutable_part(value, depth)) {
      return false;
    }
  }
  return std::ranges::all_of(layout.slot_offsets, [&](Py_ssize_t offset) {
    return is_immutable_part(get_slot(instance, offset), depth);
  });
}

/// Other tasks may hold a long or nested collection too, so it is remembered.
bool has_immutable_elements(PyObject* collection, Py_ssize_t size, const auto& elements, int depth) {
  bool is_nested = false;
  for (const py::handle element : elements) {
    if (!is_scalar(element.ptr())) {
      if (!is_immutable_to_depth(element.ptr(), depth - 1)) {
        return false;
      }
      is_nested = true;
    }
  }
  if ((is_nested || size >= min_remembered_size) && Py_REFCNT(collection) > 1) {
    remember_immutable(collection);
  }
  return true;
}

bool is_immutable_to_depth(PyObject* object, int depth) {
  if (get_remembered_object(object) == object) {
    return true;
  }
  const Layout& layout = get_layout(object);
  if (layout.category == Category::immutable || depth == 0) {
    return layout.category == Category::immutable;
  }
  switch (layout.category) {
    case Category::tuple:
      return has_immutable_elements(object, Py_SIZE(object), get_elements(object), depth);
    case Category::frozen_set:
      return has_immutable_elements(object, PySet_GET_SIZE(object), py::handle(object), depth);
    case Category::frozen_instance:
      return has_immutable_attributes(object, layout, depth);
    default:
      return false;
  }
}

}  // namespace

py::object find_instance_dict(PyObject* instance) {
  const bool has_dict = Py_TYPE(instance)->tp_dictoffset != 0;
  return has_dict ? take_reference(PyObject_GenericGetDict(instance, nullptr)) : py::object();
}

const Layout& get_layout(PyObject* object) {
  if (PyTuple_CheckExact(object)) {
    return tuple_layout;
  }
  if (PyFunction_Check(object) && PyFunction_GET_CLOSURE(object) == nullptr &&
      PyFunction_GET_DEFAULTS(object) == nullptr && PyFunction_GET_KW_DEFAULTS(object) == nullptr) {
    return immutable_layout;
  }
  const Layout& layout = get_type_layout(Py_TYPE(object));
  if (layout.category == Category::tuple) {
    const py::object dict = find_instance_dict(object);
    return dict && PyDict_GET_SIZE(dict.ptr()) != 0 ? reducible_layout : layout;
  }
  if (layout.mutable_layout != nullptr && get_mutable_frozen_instances().contains(object)) [[unlikely]] {
    return *layout.mutable_layout;
  }
  return layout.category == Category::array ? get_array_layout(object, layout) : layout;
}

void allow_cached_changes(PyObject* object) {
  if (get_layout(object).mutable_layout != nullptr) {
    get_mutable_frozen_instances().insert(object);
  }
}

void append_parts(PyObject* object, const Layout& layout, Parts& parts) {
  switch (layout.category) {
    case Category::tuple:
    case Category::list:
      for (PyObject* element : get_elements(object)) {
        parts.push_back(py::reinterpret_borrow<py::object>(element));
      }
      return;
    case Category::frozen_set:
    case Category::set:
      append_elements(object, parts);
      return;
    case Category::dict:
      append_entries(object, parts);
      return;
    case Category::frozen_instance:
    case Category::instance:
      for (const Py_ssize_t offset : layout.slot_offsets) {
        parts.push_back(py::reinterpret_borrow<py::object>(get_slot(object, offset)));
      }
      append_entries(find_instance_dict(object).ptr(), parts);
      return;
    case Category::reducible: {
      static const py::handle reduce_for_copy = import_attribute("lifeline._copying", "reduce_for_copy");
      append_elements(reduce_for_copy(py::handle(object)), parts);
      return;
    }
    default:
      return;
  }
}

bool is_immutable(PyObject* object) {
  if (object == nullptr || !is_short_tuple(object)) {
    return is_immutable_part(object, max_immutable_depth);
  }
  return std::ranges::all_of(get_elements(object), [](PyObject* element) {
    return is_immutable_part(element, max_immutable_depth);
  });
}

void remember_immutable(PyObject* object) {
  Py_XDECREF(std::exchange(get_remembered_object(object), Py_NewRef(object)));
}

py::object copy_scalar_container(PyObject* object) {
  if (PyList_CheckExact(object) && std::ranges::all_of(get_elements(object), is_scalar)) {
    return take_reference(PyList_GetSlice(object, 0, Py_SIZE(object)));
  }
  const auto is_scalar_entry = [](const setentry& entry) {
    return !has_element(entry) || is_scalar(entry.key);
  };
  if (PySet_CheckExact(object) && std::ranges::all_of(get_table(object), is_scalar_entry)) {
    return copy_set(object);
  }
  return {};
}

py::object copy_array(PyObject* array) {
  static PyObject* const method_name = PyUnicode_InternFromString("__copy__");  // It keeps Fortran order.
  return take_reference(PyObject_CallMethodNoArgs(array, method_name));
}

std::size_t hash_array(PyObject* array) {
  const py::handle source = array;
  const auto* fields = py::detail::array_proxy(array);
  const py::bytes copy =
      (fields->flags & contiguous_flags) != 0 ? py::bytes() : py::bytes(source.attr("tobytes")());
  const std::string_view bytes =
      (fields->flags & contiguous_flags) != 0
          ? std::string_view(fields->data, source.attr("nbytes").cast<std::size_t>())
          : std::string_view(copy);
  const py::tuple form = py::make_tuple(source.attr("shape"), source.attr("strides"), source.attr("dtype"));
  return std::hash<std::string_view>()(bytes) ^ static_cast<std::size_t>(py::hash(form));
}

bool has_same_elements(PyObject* array, PyObject* other_array) {
  const auto* left = py::detail::array_proxy(array);
  const auto* right = py::detail::array_proxy(other_array);
  const auto has_same = [&](const py::ssize_t* left_values, const py::ssize_t* right_values) {
    return std::equal(left_values, left_values + left->nd, right_values, right_values + right->nd);
  };
  if (!has_same(left->dimensions, right->dimensions) ||
      (left->descr != right->descr && !py::handle(left->descr).equal(py::handle(right->descr)))) {
    return false;
  }
  if ((left->flags & right->flags & contiguous_flags) == 0) {
    return py::handle(array).attr("tobytes")().equal(py::handle(other_array).attr("tobytes")());
  }
  static PyObject* const size_name = PyUnicode_InternFromString("nbytes");
  const auto byte_count = take_reference(PyObject_GetAttr(array, size_name)).cast<std::size_t>();
  return std::memcmp(left->data, right->data, byte_count) == 0;
}

py::object copy_set(PyObject* set) {
  py::object copy = take_reference(PySet_New(nullptr));
  const auto& source = *reinterpret_cast<PySetObject*>(set);
  auto& target = *reinterpret_cast<PySetObject*>(copy.ptr());
  const auto entry_count = static_cast<std::size_t>(source.mask) + 1;
  if (entry_count > PySet_MINSIZE) {
    void* const table = PyMem_Malloc(entry_count * sizeof(setentry));
    if (table == nullptr) {
      throw std::bad_alloc();
    }
    target.table = static_cast<setentry*>(table);
  }
  std::copy_n(source.table, entry_count, target.table);
  for (const setentry& entry : std::span(target.table, entry_count)) {
    if (has_element(entry)) {
      Py_INCREF(entry.key);
    }
  }
  target.mask = source.mask;
  target.fill = source.fill;
  target.used = source.used;
  target.finger = source.finger;
  return copy;
}

}  // namespace lifeline::python
