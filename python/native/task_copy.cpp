#include "task_copy.hpp"

#include <algorithm>
#include <memory_resource>
#include <span>
#include <unordered_map>

#include "snapshots.hpp"

namespace lifeline::python {
namespace {

constexpr int max_depth = 2'000;
constexpr int max_depth_on_deep_stack = 200'000;
constexpr std::size_t arena_bytes = 4096;

/// What replaces an initial object that has changed.
enum class Replacement : std::uint8_t { current_state, initial_state, none };

struct DepthExceeded {};

/// Makes equal immutable values one object.
class InternTable {
 public:
  py::object intern_scalar(py::handle scalar) {
    PyObject* const object = scalar.ptr();
    const bool is_interned =
        PyUnicode_CheckExact(object) || PyBytes_CheckExact(object) || PyLong_CheckExact(object);
    return take_reference(
        Py_XNewRef(is_interned ? PyDict_SetDefault(scalars_.ptr(), object, object) : object));
  }

  /// `parts` are interned.
  py::object intern_compound(const py::object& compound, std::span<const py::object> parts) {
    std::string key;
    const auto append = [&](char tag, const auto& field) {
      key.append(1, tag).append(reinterpret_cast<const char*>(&field), sizeof(field));
    };
    append('t', reinterpret_cast<std::uintptr_t>(Py_TYPE(compound.ptr())));
    for (const py::object& part : parts) {
      if (part && PyFloat_CheckExact(part.ptr())) {
        append('f', PyFloat_AS_DOUBLE(part.ptr()));
      } else {
        append('p', reinterpret_cast<std::uintptr_t>(part.ptr()));
      }
    }
    return compounds_.try_emplace(std::move(key), compound).first->second;
  }

 private:
  py::dict scalars_;
  std::unordered_map<std::string, py::object> compounds_;
};

class Copier {
 public:
  Copier(Replacement replacement, bool is_canonical, int depth_limit)
      : replacement_(replacement), remaining_depth_(depth_limit) {
    if (is_canonical) {
      intern_table_.emplace();
    }
  }

  TaskCopy copy_root(py::handle task) {
    py::object copy = copy_part(task);
    return {std::move(copy), std::move(references_)};
  }

 private:
  struct Entry {
    py::object source;  ///< It may be a temporary of a reduction, whose address must stay in use.
    py::object copy;    ///< Null until the object exists.
  };

  py::object copy_part(py::handle source) {
    if (!source || is_scalar(source.ptr())) {
      return source && intern_table_ ? intern_table_->intern_scalar(source) : borrow(source);
    }
    Snapshot* const snapshot = find_snapshot(source.ptr());
    if (snapshot != nullptr && snapshot->is_initial &&
        (replacement_ == Replacement::none || !change_check_.is_changed(*snapshot))) {
      return add_reference(*snapshot);
    }
    const Layout& layout = snapshot != nullptr ? *snapshot->layout : get_layout(source.ptr());
    if (layout.category == Category::immutable ||
        (layout.category <= Category::frozen_instance && !intern_table_ && is_immutable(source.ptr()))) {
      return borrow(source);
    }
    auto [position, is_new] = entries_.try_emplace(source.ptr(), Entry{borrow(source), {}});
    Entry& entry = position->second;
    if (!is_new && !entry.copy && layout.category == Category::frozen_instance) {  // It is in a cycle.
      entry.copy = make_instance(source, layout);
    }
    if (entry.copy) {
      ++mutable_part_count_;  // It may hold a reference.
      return entry.copy;
    }
    if (--remaining_depth_ < 0) {
      throw DepthExceeded();
    }
    const bool is_cached = snapshot != nullptr && snapshot->is_cached;
    copy_object(entry, layout, replacement_ == Replacement::initial_state && !is_cached ? snapshot : nullptr);
    if (snapshot != nullptr && (snapshot->is_initial || (is_cached && layout.has_plain_identity))) {
      record_copy(*snapshot);
    }
    ++remaining_depth_;
    return entry.copy;
  }

  py::object add_reference(const Snapshot& snapshot) {
    if (!snapshot.is_constant) {
      references_ = references_ ? references_ : py::list();
      py::reinterpret_borrow<py::list>(references_).append(snapshot.object);
      ++mutable_part_count_;
    }
    return snapshot.object;
  }

  /// With `snapshot`, the copy gets that state.
  void copy_object(Entry& entry, const Layout& layout, const Snapshot* snapshot) {
    mutable_part_count_ += layout.category > Category::frozen_instance ? 1 : 0;
    if (snapshot == nullptr && !intern_table_) {
      entry.copy = copy_scalar_container(entry.source.ptr());
      if (entry.copy) {
        return;
      }
    }
    Parts parts = snapshot != nullptr ? snapshot->parts : Parts();
    if (snapshot == nullptr && layout.category != Category::array) {
      parts.reserve(8);
      append_parts(entry.source.ptr(), layout, parts);
    }
    switch (layout.category) {
      case Category::array:
        entry.copy = copy_array((snapshot != nullptr ? snapshot->array_copy : entry.source).ptr());
        return;
      case Category::list:
        entry.copy = py::list(parts.size());
        fill_list(entry.copy, parts);
        return;
      case Category::dict:
        entry.copy = py::dict();
        fill_dict(entry.copy, parts, [this](py::handle part) { return copy_part(part); });
        return;
      case Category::set:
        copy_mutable_set(entry, parts, snapshot == nullptr);
        return;
      case Category::instance:
        entry.copy = make_instance(entry.source, layout);
        fill_instance(entry.copy, layout, parts, [this](py::handle part) { return copy_part(part); });
        return;
      case Category::reducible:
        copy_by_reduction(entry, layout, parts);
        return;
      default:
        copy_frozen_object(entry, layout, parts);
    }
  }

  /// Returns whether a part was replaced.
  bool replace_by_copies(std::span<py::object> parts) {
    bool is_replaced = false;
    for (py::object& part : parts) {
      py::object copy = copy_part(part);
      is_replaced = is_replaced || !copy.is(part);
      part = std::move(copy);
    }
    return is_replaced;
  }

  void fill_list(const py::object& list, const Parts& parts) {
    for (std::size_t index = 0; index < parts.size(); ++index) {  // A reduction in a cycle may read the list.
      PyList_SET_ITEM(list.ptr(), index, Py_NewRef(parts[index].ptr()));
    }
    for (std::size_t index = 0; index < parts.size(); ++index) {
      if (intern_table_ || !is_scalar(parts[index].ptr())) {
        check_status(PyList_SetItem(list.ptr(), static_cast<Py_ssize_t>(index),
                                    copy_part(parts[index]).release().ptr()));
      }
    }
  }

  static void fill_dict(const py::object& dict, std::span<const py::object> parts, const auto& copy) {
    for (std::size_t index = 0; index < parts.size(); index += 2) {
      const py::object key = copy(parts[index]);
      check_status(PyDict_SetItem(dict.ptr(), key.ptr(), copy(parts[index + 1]).ptr()));
    }
  }

  /// A set in a cycle hashes the instance before it is complete, so that first gets the attributes of the
  /// source.
  static void fill_instance(const py::object& instance, const Layout& layout,
                            std::span<const py::object> parts, const auto& copy) {
    const auto assign_attributes = [&](const auto& convert) {
      std::size_t index = 0;
      for (const Py_ssize_t offset : layout.slot_offsets) {
        PyObject* const value = convert(parts[index++]).release().ptr();
        Py_XDECREF(std::exchange(get_slot(instance.ptr(), offset), value));
      }
      if (index < parts.size()) {
        fill_dict(find_instance_dict(instance.ptr()), parts.subspan(index), convert);
      }
    };
    const hashfunc hash = Py_TYPE(instance.ptr())->tp_hash;
    if (hash != PyBaseObject_Type.tp_hash && hash != PyObject_HashNotImplemented) {
      assign_attributes(borrow);
    }
    assign_attributes(copy);
  }

  static py::object make_instance(py::handle source, const Layout& layout) {
    PyTypeObject* const type = Py_TYPE(source.ptr());
    py::object instance = take_reference(type->tp_alloc(type, 0));
    register_copy(instance, source, layout);
    return instance;
  }

  /// A class has another hash once one of its initial objects has a copy.
  static void register_copy(py::handle copy, py::handle source, const Layout& layout) {
    if (layout.has_plain_identity && (Py_TYPE(source.ptr())->tp_hash != PyBaseObject_Type.tp_hash ||
                                      find_snapshot(source.ptr()) != nullptr)) {
      static const py::handle register_copy = import_attribute("lifeline._copying", "register_copy");
      register_copy(copy, source);
    }
  }

  static py::object make_set(PyTypeObject& type, const Parts& elements) {
    static const py::handle make_set = import_attribute("lifeline._sets", "make_set");
    return make_set(py::handle(reinterpret_cast<PyObject*>(&type)), make_tuple(&PyTuple_Type, elements));
  }

  static py::object make_tuple(PyTypeObject* type, const Parts& elements) {
    const Py_ssize_t size = std::ssize(elements);
    py::object tuple = take_reference(type == &PyTuple_Type ? PyTuple_New(size) : type->tp_alloc(type, size));
    for (Py_ssize_t index = 0; index < size; ++index) {
      PyTuple_SET_ITEM(tuple.ptr(), index, Py_NewRef(elements[static_cast<std::size_t>(index)].ptr()));
    }
#if PY_VERSION_HEX >= 0x030e0000
    reinterpret_cast<PyTupleObject*>(tuple.ptr())->ob_hash = -1;
#endif
    return tuple;
  }

  void copy_mutable_set(Entry& entry, Parts& parts, bool has_current_state) {
    const bool is_replaced = replace_by_copies(parts);
    if (!entry.copy) {  // Otherwise an element holds the set.
      const bool has_same_table = has_current_state && !is_replaced && PySet_CheckExact(entry.source.ptr());
      entry.copy = has_same_table ? copy_set(entry.source.ptr()) : make_set(PySet_Type, parts);
    }
  }

  void copy_frozen_object(Entry& entry, const Layout& layout, Parts& parts) {
    const std::size_t earlier_count = mutable_part_count_;
    const bool is_replaced = replace_by_copies(parts);
    if (layout.category == Category::frozen_instance && (is_replaced || entry.copy)) {
      entry.copy = entry.copy ? entry.copy : make_instance(entry.source, layout);
      fill_instance(entry.copy, layout, parts, borrow);
    } else if (entry.copy) {
      return;
    } else if (is_replaced) {
      entry.copy = layout.category == Category::tuple ? make_tuple(Py_TYPE(entry.source.ptr()), parts)
                                                      : make_set(PyFrozenSet_Type, parts);
    } else {
      entry.copy = entry.source;
      if (mutable_part_count_ == earlier_count && !intern_table_) {
        remember_immutable(entry.source.ptr());
      }
    }
    if (intern_table_ && !layout.has_plain_identity) {
      entry.copy = intern_table_->intern_compound(entry.copy, parts);
    }
  }

  void copy_by_reduction(Entry& entry, const Layout& layout, Parts& parts) {
    if (parts.empty()) {
      entry.copy = entry.source;
      return;
    }
    const py::object arguments = copy_part(parts[arguments_index]);
    if (entry.copy) {  // An argument holds the object.
      return;
    }
    entry.copy = take_reference(PyObject_CallObject(parts[function_index].ptr(), arguments.ptr()));
    register_copy(entry.copy, entry.source, layout);
    replace_by_copies(std::span(parts).subspan(state_index, setter_index - state_index));
    static const py::handle fill_copy = import_attribute("lifeline._copying", "fill_copy");
    fill_copy(entry.copy, parts[state_index], parts[state_index + 1], parts[state_index + 2],
              parts[setter_index]);
  }

  static py::object borrow(py::handle object) { return py::reinterpret_borrow<py::object>(object); }

  static void check_status(int status) {
    if (status != 0) {
      throw py::error_already_set();
    }
  }

  Replacement replacement_;
  int remaining_depth_;
  std::size_t mutable_part_count_ = 0;
  ChangeCheck change_check_;
  py::object references_;
  std::optional<InternTable> intern_table_;
  std::array<std::byte, arena_bytes> arena_;
  std::pmr::monotonic_buffer_resource memory_{arena_.data(), arena_.size()};
  std::pmr::unordered_map<PyObject*, Entry> entries_{&memory_};
};

TaskCopy run_copier(py::handle task, Replacement replacement, bool is_canonical) {
  try {
    return Copier(replacement, is_canonical, max_depth).copy_root(task);
  } catch (DepthExceeded) {  // NOLINT(bugprone-empty-catch)
  }
  TaskCopy copy;
  static const py::handle call_on_deep_stack = import_attribute("lifeline._reduction", "call_on_deep_stack");
  call_on_deep_stack(py::cpp_function([&] {
    try {
      copy = Copier(replacement, is_canonical, max_depth_on_deep_stack).copy_root(task);
    } catch (DepthExceeded) {
      throw py::value_error("a task has a chain of more than " + std::to_string(max_depth_on_deep_stack) +
                            " nested objects");
    }
  }));
  return copy;
}

py::tuple convert_to_pair(const TaskCopy& task) {
  return py::make_tuple(task.object, task.references ? task.references : py::list());
}

}  // namespace

TaskCopy copy_task(py::handle task) {
  if (is_immutable(task.ptr())) [[likely]] {
    return {py::reinterpret_borrow<py::object>(task), {}};
  }
  return run_copier(task, Replacement::current_state, false);
}

bool has_changed_reference(const TaskCopy& task) {
  if (!task.references) {
    return false;
  }
  ChangeCheck change_check;
  bool is_changed = false;
  for (Py_ssize_t index = 0; index < PyList_GET_SIZE(task.references.ptr()); ++index) {
    Snapshot* const snapshot = find_snapshot(PyList_GET_ITEM(task.references.ptr(), index));
    if (snapshot != nullptr && change_check.is_changed(*snapshot)) {
      is_changed = true;
    } else if (snapshot != nullptr) {
      record_holding(*snapshot);
    }
  }
  return is_changed;
}

py::object restore_task(const TaskCopy& task) {
  return has_changed_reference(task) ? run_copier(task.object, Replacement::initial_state, false).object
                                     : task.object;
}

TaskCopy make_canonical_copy(const TaskCopy& task) {
  return run_copier(task.object, task.references ? Replacement::none : Replacement::current_state, true);
}

void define_task_copies(py::module_& module) {
  module.def("take_snapshots", take_snapshots);
  module.def("add_cached_value", add_cached_value);
  module.def("remove_cached_value", remove_cached_value);
  module.def("record_copy", [](py::handle object) {
    if (Snapshot* const snapshot = find_snapshot(object.ptr())) {
      record_copy(*snapshot);
    }
  });
  module.def("take_copied_objects", take_copied_objects);
  module.def("take_held_objects", take_held_objects);
  module.def("list_holders", list_holders);
  module.def("list_changed_objects", list_changed_objects, py::arg("roots"), py::arg("names") = py::none());
  module.def("list_initial_parts", list_initial_parts);
  module.def("copy_task", [](py::handle task) { return convert_to_pair(copy_task(task)); });
  module.def("restore_task", [](py::object task, py::list references) {
    return restore_task({std::move(task), std::move(references)});
  });
}

}  // namespace lifeline::python
