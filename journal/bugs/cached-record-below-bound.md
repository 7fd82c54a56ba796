# `get_cached_record` was worse than an earlier bound

**Found by.** A model that tested e13a3b1.

**Symptom.** After a crash, a task that had got the bound 99 got an empty record. A rolled-back task also missed its own proposal.

**Cause.** A rollback discarded a provisional record that had already served as a bound. A worker's own record was only in its
bound.

**Fix.** Bounds come from [committed values](gap-doubles-after-rollback.md), which no rollback takes back, or from the
worker's own record, which `get_cached_record` now includes.

**Cost.** One more combination of records in each call.

**Test.** `R28CachedRecordStaysAsGoodAsTheBoundOfItsWorker`, `WorkerBoundTest.ProposalOfARolledBackTaskIsInItsCachedRecord`
