#include "snapshots.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <string_view>
#include <unordered_map>

namespace lifeline::python {
namespace {

/// A cycle of new objects ends there, and counts as a change.
constexpr int max_comparison_depth = 64;

std::unordered_map<PyObject*, Snapshot>& get_snapshots() {
  static auto& snapshots = *new std::unordered_map<PyObject*, Snapshot>();  // It outlives the interpreter.
  return snapshots;
}

py::list& get_copied_objects() {
  static auto& objects = *new py::list();
  return objects;
}

std::vector<Snapshot*>& get_held_snapshots() {
  static std::vector<Snapshot*> snapshots;
  return snapshots;
}

std::uint64_t make_check_number() {
  static std::uint64_t check_count = 0;
  return ++check_count;
}

/// An object without a reduction, such as a lock, has no parts.
void record_parts(Snapshot& snapshot) try {
  snapshot.layout = &get_layout(snapshot.object.ptr());
  append_parts(snapshot.object.ptr(), *snapshot.layout, snapshot.parts);
  if (snapshot.layout->category == Category::array && snapshot.is_cached) {
    snapshot.array_hash = hash_array(snapshot.object.ptr());
  } else if (snapshot.layout->category == Category::array) {
    snapshot.array_copy = copy_array(snapshot.object.ptr());
  }
} catch (const py::error_already_set& error) {
  if (snapshot.layout == nullptr || !error.matches(PyExc_Exception)) {
    throw;
  }
}

bool can_change_itself(const Snapshot& snapshot) {
  switch (snapshot.layout->category) {
    case Category::reducible:
      return !snapshot.parts.empty();
    case Category::instance:
      return !snapshot.parts.empty() || Py_TYPE(snapshot.object.ptr())->tp_dictoffset != 0;
    default:
      return snapshot.layout->category > Category::frozen_instance;
  }
}

/// Calls `mark` for the holders of `snapshots`, and for theirs as long as it returns true.
void mark_holders(std::vector<Snapshot*>& snapshots, const auto& mark) {
  while (!snapshots.empty()) {
    const Snapshot* snapshot = snapshots.back();
    snapshots.pop_back();
    std::ranges::copy_if(snapshot->holders, std::back_inserter(snapshots), mark);
  }
}

bool has_same_state(PyObject* object, const Snapshot& snapshot, int depth);

/// An equal value may have replaced `original`, and a reduction makes new containers each time.
bool is_equal_part(PyObject* part, PyObject* original, int depth) {
  if (part == original || part == nullptr || original == nullptr || Py_TYPE(part) != Py_TYPE(original)) {
    return part == original;
  }
  if (PyFloat_CheckExact(part)) {
    return std::bit_cast<std::uint64_t>(PyFloat_AS_DOUBLE(part)) ==
           std::bit_cast<std::uint64_t>(PyFloat_AS_DOUBLE(original));
  }
  if (const Snapshot* snapshot = find_snapshot(original)) {
    return !snapshot->is_initial && depth < max_comparison_depth &&
           has_same_state(part, *snapshot, depth + 1);
  }
  if (get_layout(original).category == Category::tuple) {  // Python's equality has 1 == 1.0 == True.
    return Py_SIZE(part) == Py_SIZE(original) &&
           std::equal(PySequence_Fast_ITEMS(part), PySequence_Fast_ITEMS(part) + Py_SIZE(part),
                      PySequence_Fast_ITEMS(original),
                      [&](PyObject* left, PyObject* right) { return is_equal_part(left, right, depth); });
  }
  const int is_equal = PyObject_RichCompareBool(part, original, Py_EQ);
  PyErr_Clear();
  return is_equal == 1;
}

bool has_same_list_elements(PyObject* list, const Parts& parts) {
  static_assert(sizeof(py::object) == sizeof(PyObject*));
  return Py_SIZE(list) == std::ssize(parts) &&
         (parts.empty() ||
          std::memcmp(static_cast<const void*>(PySequence_Fast_ITEMS(list)),
                      static_cast<const void*>(parts.data()), parts.size() * sizeof(PyObject*)) == 0);
}

/// Compares `dict` with the parts from `index` on. It may have further entries of `cached_values`.
bool has_same_entries(PyObject* dict, const Snapshot& snapshot, std::size_t index, int depth) {
  const Parts& parts = snapshot.parts;
  PyObject* key = nullptr;
  PyObject* value = nullptr;
  for (Py_ssize_t position = 0; dict != nullptr && PyDict_Next(dict, &position, &key, &value) != 0;) {
    if (index == parts.size()) {
      const py::object& cached_values = snapshot.cached_values;
      if (!cached_values || !is_equal_part(value, PyDict_GetItem(cached_values.ptr(), key), depth)) {
        return false;
      }
    } else if (is_equal_part(key, parts[index].ptr(), depth) &&
               is_equal_part(value, parts[index + 1].ptr(), depth)) {
      index += 2;
    } else {
      return false;
    }
  }
  return index == parts.size();
}

bool has_same_attributes(PyObject* instance, const Snapshot& snapshot, int depth) {
  std::size_t index = 0;
  for (const Py_ssize_t offset : snapshot.layout->slot_offsets) {
    if (!is_equal_part(get_slot(instance, offset), snapshot.parts[index++].ptr(), depth)) {
      return false;
    }
  }
  return has_same_entries(find_instance_dict(instance).ptr(), snapshot, index, depth);
}

bool has_same_parts(PyObject* object, const Snapshot& snapshot, int depth) {
  Parts parts;
  append_parts(object, *snapshot.layout, parts);
  if (parts.size() != snapshot.parts.size()) {
    return false;
  }
  const bool is_reduction = snapshot.layout->category == Category::reducible;
  for (std::size_t index = is_reduction ? arguments_index : 0; index < parts.size(); ++index) {
    if (!is_equal_part(parts[index].ptr(), snapshot.parts[index].ptr(), depth)) {
      return false;
    }
  }
  return true;
}

bool has_same_state(PyObject* object, const Snapshot& snapshot, int depth) {
  const bool is_original = object == snapshot.object.ptr();
  switch (snapshot.layout->category) {
    case Category::array:
      return snapshot.is_cached ? hash_array(object) == snapshot.array_hash
                                : has_same_elements(object, snapshot.array_copy.ptr());
    case Category::dict:
      return PyDict_GET_SIZE(object) * 2 == std::ssize(snapshot.parts) &&
             has_same_entries(object, snapshot, 0, depth);
    case Category::instance:
      return has_same_attributes(object, snapshot, depth);
    case Category::list:
      return has_same_list_elements(object, snapshot.parts) || has_same_parts(object, snapshot, depth);
    case Category::set:
      return has_same_parts(object, snapshot, depth);
    case Category::reducible:
      return snapshot.parts.empty() ? is_original : has_same_parts(object, snapshot, depth);
    default:
      return is_original || has_same_parts(object, snapshot, depth);
  }
}

/// Whether the immutable `object` or one of its parts is equal only to itself.
bool has_identity_part(PyObject* object) {
  if (object == nullptr || is_scalar(object)) {
    return false;
  }
  const Layout& layout = get_layout(object);
  Parts parts;
  append_parts(object, layout, parts);
  return layout.has_plain_identity ||
         std::ranges::any_of(parts, [](const py::object& part) { return has_identity_part(part.ptr()); });
}

/// A library's object in a cached value is a resource of its process, such as a solver.
bool needs_snapshot(PyObject* part, bool is_cached) {
  if (is_immutable(part)) {
    return is_cached && has_identity_part(part);
  }
  return !is_cached || get_layout(part).has_exact_reduction || find_snapshot(part) != nullptr;
}

/// Returns the new snapshots, of `objects` and of their parts.
std::vector<Snapshot*> add_snapshots(py::handle objects, bool is_cached) {
  std::vector<Snapshot*> added;
  const auto add_snapshot = [&](py::handle object) -> Snapshot& {
    const auto [entry, is_new] = get_snapshots().try_emplace(object.ptr());
    if (is_new) {
      entry->second.object = py::reinterpret_borrow<py::object>(object);
      entry->second.is_cached = is_cached;
      added.push_back(&entry->second);
    }
    return entry->second;
  };
  for (const py::handle object : objects) {
    add_snapshot(object).is_initial |= !is_cached;
  }
  std::vector<Snapshot*> mutable_snapshots;
  for (std::size_t index = 0; index < added.size(); ++index) {  // NOLINT(modernize-loop-convert): it grows.
    Snapshot& snapshot = *added[index];
    record_parts(snapshot);
    snapshot.is_constant = !can_change_itself(snapshot);
    const bool is_reduction = snapshot.layout->category == Category::reducible;
    for (std::size_t part_index = is_reduction ? arguments_index : 0; part_index < snapshot.parts.size();
         ++part_index) {
      if (const py::object& part = snapshot.parts[part_index]; needs_snapshot(part.ptr(), is_cached)) {
        Snapshot& child = add_snapshot(part);
        snapshot.children.push_back(&child);
        child.holders.push_back(&snapshot);
        snapshot.is_constant = snapshot.is_constant && child.is_constant;
      }
    }
    if (!snapshot.is_constant) {
      mutable_snapshots.push_back(&snapshot);
    }
  }
  mark_holders(mutable_snapshots, [](Snapshot* holder) { return std::exchange(holder->is_constant, false); });
  for (Snapshot* snapshot : added) {
    std::erase_if(snapshot->children, [](const Snapshot* child) { return child->is_constant; });
  }
  return added;
}

/// Calls `visit` for the snapshot of each attribute of an instance whose name is in the set `names`.
void visit_named_attributes(const Snapshot& snapshot, py::handle names, const auto& visit) {
  const Parts& parts = snapshot.parts;
  const std::size_t slot_count = snapshot.layout->slot_offsets.size();
  for (std::size_t index = 0; index < parts.size(); ++index) {
    if (index < slot_count) {
      visit(find_snapshot(parts[index].ptr()));
    } else if (PySet_Contains(names.ptr(), parts[index++].ptr()) == 1) {
      visit(find_snapshot(parts[index].ptr()));
    }
  }
  if (snapshot.cached_values) {
    for (const auto [name, value] : py::reinterpret_borrow<py::dict>(snapshot.cached_values)) {
      if (PySet_Contains(names.ptr(), name.ptr()) == 1) {
        visit(find_snapshot(value.ptr()));
      }
    }
  }
}

}  // namespace

void take_snapshots(const py::list& objects) {
  for (const py::handle object : objects) {
    allow_cached_changes(object.ptr());
  }
  add_snapshots(objects, false);
}

py::object add_cached_value(py::handle owner, py::handle name, py::handle value) {
  py::list instances;
  Snapshot* const holder = find_snapshot(owner.ptr());
  if (holder == nullptr || (holder->cached_values && holder->cached_values.contains(name))) {
    return py::none();
  }
  holder->cached_values = holder->cached_values ? holder->cached_values : py::dict();
  holder->cached_values[name] = value;
  if (needs_snapshot(value.ptr(), true)) {
    for (const Snapshot* snapshot : add_snapshots(py::make_tuple(value), true)) {
      if (snapshot->layout->has_plain_identity) {
        instances.append(snapshot->object);
      }
    }
  }
  return instances;
}

void remove_cached_value(py::handle owner, py::handle name) {
  const py::object value = get_snapshots().at(owner.ptr()).cached_values.attr("pop")(name);
  std::vector<Snapshot*> removed;
  const std::uint64_t number = make_check_number();
  const auto add_snapshot = [&](Snapshot* snapshot) {
    if (snapshot != nullptr && snapshot->is_cached && !snapshot->is_initial &&
        std::exchange(snapshot->check_number, number) != number) {
      removed.push_back(snapshot);
    }
  };
  add_snapshot(find_snapshot(value.ptr()));
  for (std::size_t index = 0; index < removed.size(); ++index) {  // NOLINT(modernize-loop-convert): it grows.
    for (const py::object& part : removed[index]->parts) {
      add_snapshot(find_snapshot(part.ptr()));
    }
  }
  const auto is_removed = [number](const Snapshot* snapshot) { return snapshot->check_number == number; };
  if (std::ranges::any_of(removed, [&](const Snapshot* snapshot) {
        return snapshot->is_held || snapshot->cached_values ||
               !std::ranges::all_of(snapshot->holders, is_removed);
      })) {
    return;
  }
  for (const Snapshot* snapshot : removed) {
    for (const py::object& part : snapshot->parts) {
      if (Snapshot* const child = find_snapshot(part.ptr()); child != nullptr && !is_removed(child)) {
        std::erase(child->holders, snapshot);
      }
    }
  }
  std::vector<Snapshot> released;  // Finalizers run only once the table is consistent.
  released.reserve(removed.size());
  for (const Snapshot* snapshot : removed) {
    released.push_back(std::move(get_snapshots().extract(snapshot->object.ptr()).mapped()));
  }
}

void record_copy(Snapshot& snapshot) {
  if (!std::exchange(snapshot.has_copy, true)) {
    get_copied_objects().append(snapshot.object);
  }
}

py::list take_copied_objects() {
  return std::exchange(get_copied_objects(), py::list());
}

void record_holding(Snapshot& snapshot) {
  if (!std::exchange(snapshot.is_held, true)) {
    get_held_snapshots().push_back(&snapshot);
  }
}

py::list take_held_objects() {
  py::list objects;
  for (Snapshot* snapshot : std::exchange(get_held_snapshots(), {})) {
    snapshot->is_held = false;
    objects.append(snapshot->object);
  }
  return objects;
}

py::list list_holders(py::handle object) {
  py::list holders;
  if (const Snapshot* snapshot = find_snapshot(object.ptr())) {
    std::ranges::for_each(snapshot->holders, [&](const Snapshot* holder) { holders.append(holder->object); });
  }
  return holders;
}

Snapshot* find_snapshot(PyObject* object) {
  const auto entry = get_snapshots().find(object);
  return entry == get_snapshots().end() ? nullptr : &entry->second;
}

py::list list_changed_objects(const py::list& roots, py::handle names) {
  std::vector<const Snapshot*> pending;
  const auto add_snapshot = [&pending, number = make_check_number()](Snapshot* snapshot) {
    if (snapshot != nullptr && std::exchange(snapshot->check_number, number) != number) {
      pending.push_back(snapshot);
    }
  };
  for (const py::handle root : roots) {
    add_snapshot(find_snapshot(root.ptr()));
  }
  py::list changed;
  while (!pending.empty()) {
    const Snapshot& snapshot = *pending.back();
    pending.pop_back();
    if (!has_same_state(snapshot.object.ptr(), snapshot, 0)) {
      changed.append(snapshot.object);
    }
    const Layout& layout = *snapshot.layout;
    if (!names.is_none() && layout.category == Category::instance && layout.has_exact_reduction) {
      visit_named_attributes(snapshot, names, add_snapshot);
    } else {
      std::ranges::for_each(snapshot.children, add_snapshot);
    }
  }
  return changed;
}

py::list list_initial_parts(py::handle object, py::handle missing) {
  py::list parts;
  const Snapshot& snapshot = get_snapshots().at(object.ptr());
  for (const py::object& part : snapshot.parts) {
    parts.append(part ? py::handle(part) : missing);
  }
  if (snapshot.array_copy) {
    parts.append(snapshot.array_copy);
  }
  return parts;
}

bool ChangeCheck::is_changed(Snapshot& snapshot) {
  number_ = number_ != 0 ? number_ : make_check_number();
  if (snapshot.is_constant || std::exchange(snapshot.check_number, number_) == number_) {
    return snapshot.is_changed;
  }
  std::vector<Snapshot*> pending{&snapshot};
  std::vector<Snapshot*> changed;
  snapshot.is_changed = false;
  while (!pending.empty()) {
    Snapshot& current = *pending.back();
    pending.pop_back();
    current.is_changed = !has_same_state(current.object.ptr(), current, 0);
    for (Snapshot* child : current.children) {
      if (std::exchange(child->check_number, number_) != number_) {
        child->is_changed = false;
        pending.push_back(child);
      }
      current.is_changed = current.is_changed || child->is_changed;
    }
    if (current.is_changed) {
      changed.push_back(&current);
    }
  }
  mark_holders(changed, [this](Snapshot* holder) {
    return holder->check_number == number_ && !std::exchange(holder->is_changed, true);
  });
  return snapshot.is_changed;
}

}  // namespace lifeline::python
