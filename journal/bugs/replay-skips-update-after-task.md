# A replay skipped an update that followed a task's update

- **Found by.** A model that tested the [client journals](../client-journals.md).
- **Symptom.** A `fetch_add` after a task's `update_max` was lost silently.
- **Cause.** The state in the snapshot differed from the one that the client had seen.
- **Fix.** R137, within the snapshot's round, where a repeated task is like one after a crash. Open for later rounds and set-up code, with a warning: the stored state could include a `fetch_add` of set-up code, which would count twice. A replay that is deferred to the update's round [fails in another way](../deferred-journal-replay.md).
- **Cost.** None.
- **Test.** `test_restart_restores_an_update_of_a_value_that_tasks_of_the_saved_round_have_stored`. `test_leave_on_slow_storage_keeps_an_update_of_a_value_that_tasks_have_stored` is an expected failure.
