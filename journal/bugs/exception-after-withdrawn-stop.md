# An exception that `is_leaving()` had caused failed the job

**Found by** a model that tested dc1d2e01.

**Symptom.** Two ways. A suspension failed on a full disk, and a task threw 1.5 s after it had seen `is_leaving()`. Or one worker process was killed after an update of a record, and the other saw `is_leaving()` although no node left.

**Cause.** Tasks and the reporter of exceptions read different flags at different times. The halt before a rollback set only that of the tasks, and the restart after a failed snapshot cleared both while tasks still ran.

**Fix.** Tasks see only a stop; a failure halts the workers by a flag of the node. Each restart is counted, and an exception is excused if the workers are stopped, or were restarted during its batch. An instance applies the same test.

**Cost.** A real exception in such a batch fails the job only at its repetition.

**Test.** `WorkerPool.ExceptionFollowsAStopThatWasWithdrawnDuringItsTask` and `test_kill_of_a_worker_is_no_leave_for_the_others`.
