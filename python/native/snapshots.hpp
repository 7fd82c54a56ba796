// The states that the objects of the search and of the user's modules had before the first task.
#pragma once

#include "object_parts.hpp"

namespace lifeline::python {

/// Of one object. Each part that can change has a snapshot of its own.
struct Snapshot {
  py::object object;
  const Layout* layout = nullptr;
  Parts parts;
  py::object array_copy;
  std::size_t array_hash = 0;       ///< Replaces `array_copy` with `is_cached`, since nothing restores that.
  py::object cached_values;         ///< Null, or the first value of each filled `cached_property`, by name.
  std::vector<Snapshot*> children;  ///< Those of its parts that are not constant.
  std::vector<Snapshot*> holders;
  bool is_initial = false;  ///< Every process has the object, so a task can refer to it.
  bool is_cached = false;   ///< It belongs to the value of a `cached_property`, and only to this process.
  bool has_copy = false;    ///< A task has got a copy of it.
  bool is_held = false;     ///< A task has got the object itself since take_held_objects().
  bool is_constant = true;  ///< Nothing that it reaches can change.
  bool is_changed = false;  ///< Something that it reaches had changed in the check with `check_number`.
  std::uint64_t check_number = 0;
};

/// Records the states of the initial objects in the list `objects`.
void take_snapshots(const py::list& objects);

/// Records the state of `value`, which the `cached_property` `name` of `owner` has just computed, unless
/// `owner` has no snapshot, or has had such a value. Returns its new instances that are equal only to
/// themselves, or None if it has recorded nothing.
py::object add_cached_value(py::handle owner, py::handle name, py::handle value);

/// Undoes an add_cached_value() that has recorded a value, and releases that unless another one shares a
/// part.
void remove_cached_value(py::handle owner, py::handle name);

Snapshot* find_snapshot(PyObject* object);

/// Notes that a task has got a copy of the object.
void record_copy(Snapshot& snapshot);

/// Returns the objects that record_copy() has got for the first time since the previous call.
py::list take_copied_objects();

/// Notes that a task is about to get the object itself, and so can change it.
void record_holding(Snapshot& snapshot);

/// Returns the objects that record_holding() has got since the previous call.
py::list take_held_objects();

/// Returns the objects that held `object` as a part when their snapshots were taken.
py::list list_holders(py::handle object);

/// Returns the objects below `roots` that differ from their snapshots in themselves, and not only in a part.
/// Unless `names` is None, it enters only the attributes in that set of an instance of the user's classes.
py::list list_changed_objects(const py::list& roots, py::handle names);

/// Returns the parts in the snapshot of `object`, with `missing` for an empty slot. That of an array is its
/// copy.
py::list list_initial_parts(py::handle object, py::handle missing);

/// Compares each object at most once, so no user code may run between its calls.
class ChangeCheck {
 public:
  /// Whether the object, or one that it reaches, differs from its snapshot. A `cached_property` does not
  /// while it holds the object that it first computed, even if that has changed.
  bool is_changed(Snapshot& snapshot);

 private:
  std::uint64_t number_ = 0;
};

}  // namespace lifeline::python
