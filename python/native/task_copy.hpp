// Tasks are values: `spawn` copies what can change (journal/python-tasks-by-value.md).
#pragma once

#include "conversion.hpp"

namespace lifeline::python {

struct TaskCopy {
  py::object object;
  /// Null, or the list of the mutable initial objects in `object`. Each stands for its initial state.
  py::object references;
};

/// Shares the immutable parts and the unchanged initial objects, and copies the rest.
TaskCopy copy_task(py::handle task);

/// Whether an object of its `references` differs from its initial state. It records the others as held.
bool has_changed_reference(const TaskCopy& task);

/// Returns the task to run. If an object of its `references` has changed, that has a copy of its initial
/// state.
py::object restore_task(const TaskCopy& task);

/// Like copy_task(), but it keeps `references`. Equal strings and tuples become one object, so that equal
/// tasks have equal pickles.
TaskCopy make_canonical_copy(const TaskCopy& task);

void define_task_copies(py::module_& module);

}  // namespace lifeline::python
