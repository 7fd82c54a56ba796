# A repeated task overwrote a replayed write

- **Found by.** A model that tested the [client journals](../client-journals.md).
- **Symptom.** A client stored 100 in round 1. After an automatic resume, a task of round 0 ran again and lowered it to 3, or reported 100 as the result of round 0.
- **Cause.** The journal noted only the successful updates of tasks, not their reads or failed updates.
- **Fix.** No run replays by itself. After `lifeline restart` the effect remains, and is a known issue. Nodes warn if set-up code or an earlier round runs again (R139).
  A replay that is deferred to the update's round [fails in another way](../deferred-journal-replay.md).
- **Cost.** The job waits for that command.
- **Test.** `test_leave_of_all_nodes_on_slow_storage_loses_no_update` requires the wait. `test_repeated_task_keeps_the_replayed_write_of_a_later_round` is an expected failure.
  So is `test_repeated_task_keeps_the_replayed_write_of_its_own_round`, the case without a warning.
