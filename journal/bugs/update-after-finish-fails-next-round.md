# An abandoned task's update failed the next round

**Found by** a model that tested 4558818.

**Symptom.** Without any fault, a `read` of a record in the round after `finish` failed the job with `rolled_back_update_read`.

**Cause.** A task marked the record again after the last wave had passed its home.

**Fix.** A home executes no update of a task in a finished round, and blocks the wave while an earlier one is pending on its executor.

**Cost.** None.

**Test.** `FinishRules.UpdatesOfAbandonedTasksLeaveNoProvisionalValue`.
