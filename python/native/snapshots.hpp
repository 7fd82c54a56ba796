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
  std::vector<Snapshot*> children;  ///< Those of its parts that are not constant.
  std::vector<Snapshot*> holders;
  bool is_initial = false;  ///< Every process has the object, so a task can refer to it.
  bool is_constant = true;  ///< Nothing that it reaches can change.
  bool is_changed = false;  ///< Something that it reaches had changed in the check with `check_number`.
  std::uint64_t check_number = 0;
};

/// Records the states of the initial objects in the list `objects`.
void take_snapshots(const py::list& objects);

Snapshot* find_snapshot(PyObject* object);

/// Returns the objects below `roots` that differ from their snapshots in themselves, and not only in a part.
py::list list_changed_objects(const py::list& roots);

/// Returns the parts in the snapshot of `object`, with `missing` for an empty slot.
py::list list_initial_parts(py::handle object, py::handle missing);

/// Compares each object at most once, so no user code may run between its calls.
class ChangeCheck {
 public:
  /// Whether the object, or one that it reaches, differs from its snapshot. A filled `cached_property` does
  /// not.
  bool is_changed(Snapshot& snapshot);

 private:
  std::uint64_t number_ = 0;
};

}  // namespace lifeline::python
