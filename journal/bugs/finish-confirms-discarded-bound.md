# `finish` made the value of an abandoned task a bound

**Found by** a model that tested 4558818.

**Symptom.** An exhaustive round after a heuristic one pruned the optimum, and gave 10 for 100.

**Cause.** A finished round erased all marks, also those of tasks whose results it discarded.

**Fix.** The mark of a record stays, with a proposer that is always rolled back, until a task confirms the value.
A task's `read` of such a value is guarded like that of a rolled-back one (R28), except in a round that finishes itself. The first fix left it unguarded, so a later round still pruned by it.

| Option for `read` | Verdict |
|---|---|
| Undo the value at the finish | On paper: it takes back what a client has read. |
| Tasks read the confirmed value, and others the abandoned one | On paper: set-up code would read a better value than the tasks that follow it. |
| **The round fails with `rolled_back_update_read`** | Chosen. The manual says so for a rolled-back task. Set-up code, `read_uncommitted` and a reported record with a witness are not guarded. |

**Cost.** A later round may have to find that value again. A job that prunes by `read` can now fail without a fault, even if its result would have been right.

**Test.** `ShardLogTest.ValueOfAnAbandonedTaskStaysProvisionalUntilATaskConfirmsIt`, `ReadOfTheValueOfAnAbandonedTaskFailsOnlyARoundWithoutFinish` and `test_round_that_prunes_by_the_value_of_an_abandoned_task_fails`.
