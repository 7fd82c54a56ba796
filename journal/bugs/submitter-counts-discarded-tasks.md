# The submitter gave up after `lifeline restart --from-root`

**Found by** a model as tester of the operator's tools.

**Symptom.** It reported "exited without progress" while the task count grew.

**Cause.** It compared with the highest task count of the whole timeline, which includes the discarded runs.

**Fix.** It ignores the runs before the one that was the latest at its start. There is no cost.

**Test.** `test_discarded_tasks_do_not_hide_the_progress_of_new_ones`.
