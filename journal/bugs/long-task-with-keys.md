# A key or a proposal held back the work behind a long task

- **Found by.** A model that tested e13a3b1.
- **Symptom.** After `spawn_unique` or `propose` in a task of 10 s, the tasks behind it started after 10 s, beside idle workers.
- **Cause.** The thread that publishes for a busy worker gave up if that had a key record or a confirmation, since it could not tell whose they were.
- **Fix.** It takes all key records, also those of the running task, which no rollback takes back anyway. A flag and the batch's signal exclude a
  concurrent write. A confirmation must commit with its own task, so the first one ends the batch, and the worker publishes before the next.
- **Cost.** One more store and a comparison for each keyed spawn. One publication for each task that stores or reads a provisional value.
- **Test.** `test_work_behind_a_long_task_is_released`. It fails at 5e731dd.
