# A crashing `report` ended five worker processes instead of three

**Found by** `test_repeated_crash_outside_of_a_task_fails_the_job[report]`, whose limit had been raised from 4 to 9 crashes without a cause.

**Symptom.** In 25 runs, `report` crashed five processes 17 times, four 7 times, and three once.

**Cause.** A crash counts against a task only if its batch could hold no other. Otherwise the batch is retried in smaller ones. `report` runs as set-up code, with the batch size of the preceding round,
so one or two crashes only narrowed down a batch that had a single task anyway. **Wrong guess:** that `report` was started twice.

**Fix.** The batch of set-up code has one task.

**Cost.** None.

**Test.** The same one, which now requires exactly three crashes.
