# A late task lost the identity of a changed object

Found by a model that reviewed the passing of tasks by value.

- **Symptom.** `model is self.model` was false after a late task had filled the model's memo, also on one worker.
- **Cause.** A changed object is copied, and only the first tasks were checked for a dependence on that.
- **Fix.** Each worker notes what it has copied, and fails the job by name if the code has an `is` or an `id` that may concern it. [The journal](../python-every-task.md) has the options.
- **Cost.** A test between two local variables can then be refused without need, which has an expected failure.
- **Test.** `test_late_task_that_needs_the_identity_of_a_changed_object_is_refused`
