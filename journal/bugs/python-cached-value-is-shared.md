# Children share the changed value of a `cached_property` (refused in the first tasks, otherwise open)

Found by a model that wrote a materials scientist's scripts for e1c5197e. Release 0.4.0 has it too.

- **Symptom.** 0 for 64, when tasks change the array of a `cached_property` of an object that they hold.
- **Cause.** A change inside such a value counts as no change of its owner.
- **Attempt.** 023eaf64 compared the value at each spawn, and copied its owner after a change. That [broke documented programs](python-cached-scratch-is-copied.md), so efedd6af undid it.
- **Fix.** The comparison runs the first tasks with the cached values of their spawn, and refuses the search if that changes the result. It costs two forks at the start of a search that changes such a value.
- **Why the rest is open.** A board that children need by value and scratch memory that they must share get the same writes. See [the decision](../python-every-task.md#cached-properties). A board in a plain attribute is copied.
- **Test.** `test_cached_value_that_children_need_by_value_is_refused`. `test_changed_value_of_a_cached_property_is_passed_by_value`, in which only late tasks change the value, is an expected failure.
