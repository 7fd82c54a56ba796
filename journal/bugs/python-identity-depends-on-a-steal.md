# A steal decided whether a task had the original

## How it showed

A known issue of 0.4.0: a task with a changed object of the search had the original on its worker, and a copy on another.

## Cause

The decision was made when the task moved.

## Fix

`spawn` decides, on any number of workers. The first tasks are also run without copies, and a search that needs the original is refused. A `cached_property` is no change, and an object whose `__deepcopy__` returns `self` is never copied. A search whose later tasks alone need the original still gets another result.

## Cost

[Tasks by value](../python-tasks-by-value.md) has the cost.

## Test

`test_changed_object_is_an_equal_copy_on_any_number_of_workers`, `test_search_that_needs_the_identity_of_a_changed_object_is_refused`, and for [later tasks](python-late-task-needs-identity.md) `test_late_task_that_needs_the_identity_of_a_changed_object_is_refused`
