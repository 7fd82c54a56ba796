# Without the directory of a replaced run, its cancellation ended the new run

**Found by** a model as tester, with real processes.

**Symptom.** As in [the earlier bug](private-run-number-passes-fence.md), if the operator deleted `run-1` after the start of the new run.

**Cause.** With none of the document's nonces in the job directory, the fence used the unclaimed run number.

**Fix.** R132: the search for the document's run also stops at a deleted run. That is never the latest one.

**Cost.** One `stat` for each examined run, when a failure or cancellation is stored.

**Test.** `WriteFence.R132UnclaimedRunNumberDoesNotPassTheFence`.
