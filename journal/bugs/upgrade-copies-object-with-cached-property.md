# After an upgrade, saved Python tasks got copies of an unchanged object

**Found by** a model that tested the upgrade from 0.4.0.

**Symptom.** The tasks held an object of the search with a filled `functools.cached_property`, and compared it with `is`. The upgraded job reported 223 instead of 511.

**Cause.** A task of 0.4.0 has the state of each such object. The reader counted the cached value as a change, and made a copy. The check for `is` never learned of that copy.

**Fix.** The reader computes each property that the task has a value for, and ignores the others. Ignoring all would drop a value that a task has assigned.
It records every copy, so an `is` on an object that has really changed is refused.

**Cost.** A worker may compute such a property before a task reads it.

**Test.** `test_objects_of_saved_tasks_keep_their_identity_with_a_filled_cached_property` and `test_identity_test_of_an_object_that_saved_tasks_have_changed_is_refused`.
