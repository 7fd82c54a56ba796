# Every `read` of an abandoned value failed the job

**Found by** a model that reran the script of [an earlier bug](update-after-finish-fails-next-round.md). It was a regression of 67cb54ca, and was never released.

**Symptom.** Without any fault, a round that read a record after a round with `finish` failed with `rolled_back_update_read`.

**Cause.** That commit guarded the read of a value that only an abandoned task had stored. No task repeats an abandoned one, so the value was rarely confirmed.

**Fix.** The read returns the best of the other values ([decision](../abandoned-values.md)).

**Cost.** A task's `read` sends one more byte. It can now return a worse value than a client's.

**Test.** `FinishRules.NextRoundReadsNoValueOfAnAbandonedTask`, `AbandonedValue.*` and `test_rounds_after_a_finish_may_read_records_that_abandoned_tasks_keep_updating`.
