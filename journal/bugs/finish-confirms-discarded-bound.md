# `finish` made the value of an abandoned task a bound

**Found by** a model that tested 4558818.

**Symptom.** An exhaustive round after a heuristic one pruned the optimum, and gave 10 for 100.

**Cause.** A finished round erased all marks, also those of tasks whose results it discarded.

**Fix.** The mark of a record stays, with a proposer that is always rolled back, until a task confirms the value. A `read` of such a value is no
error, as before: failing it would fail jobs without any fault, and undoing the value would take back reads.

**Cost.** A later round may have to find that value again. Pruning by `read` after `finish` is still not guarded: `ShardLogTest.ReadAfterFinishOmitsTheValueOfAnAbandonedTask` is its expected failure.

**Test.** `ShardLogTest.ValueOfAnAbandonedTaskIsReadableButNoBoundUntilATaskConfirmsIt`.
