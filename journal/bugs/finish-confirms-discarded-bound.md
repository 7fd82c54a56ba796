# `finish` made the value of an abandoned task a bound

**Found by** a model that tested 4558818.

**Symptom.** An exhaustive round after a heuristic one pruned the optimum, and gave 10 for 100.

**Cause.** A finished round erased all marks, also those of tasks whose results it discarded.

**Fix.** The mark of a record stays, with a proposer that is always rolled back, until a task confirms the value.
The first fix left `read` unguarded, so a later round still pruned by it. The second failed every such round. A task's `read` now [omits the value](../abandoned-values.md).

**Cost.** A later round may have to find that value again.

**Test.** `ShardLogTest.ValueOfAnAbandonedTaskStaysProvisionalUntilATaskConfirmsIt` and `test_round_does_not_prune_by_the_value_of_an_abandoned_task`.
