# `get_cached_record` lacked the task's own `update`

**Found by.** A model that tested e13a3b1.

**Symptom.** In 2% of the tasks on five nodes, the bound was 100 and the cached record empty.

**Cause.** `update` improved the worker's own bound at once, and the record only with the home's announcement.

**Fix.** The cached record [includes the worker's own](cached-record-below-bound.md).

**Cost.** None.

**Test.** `WorkerBoundTest.ProposalOfARolledBackTaskIsInItsCachedRecord` covers that combination.
