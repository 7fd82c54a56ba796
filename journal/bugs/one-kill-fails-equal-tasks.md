# One kill of each worker failed a job with equal tasks

**Found by** a model that tested 0.4.0.

**Symptom.** Twelve workers ran equal tasks, and each was killed once. The job failed with `task_crashed`.

**Cause.** `CrashHistory` identifies a chunk by its contents, so that a count outlasts a rollback. Equal chunks shared one counter.

**Fix.** An attempt keeps the count with which it began, and a crash stores that count plus one. So only deaths in sequence add up, and concurrent ones count once. A key with the id of the chunk would not survive the publications of a retry.

**Cost.** None.

**Test.** `test_one_kill_of_each_worker_does_not_fail_equal_tasks`.
