# An acknowledged proposal was not in the result

Found by a model that tested 4558818.

- **Symptom.** `lifeline propose` acknowledged the value 96 during the last call of `make_next_child`, `status` showed it, and the job finished with 100.
- **Cause.** Only a running task copied the record `incumbent` into its result.
- **Fix.** `FinalIncumbent`: the record's home reads it for the last wave, and the coordinator adds it to the result. From that read until the next wave or view, the home holds the clients' updates of the record.
  A proposal that is too late therefore fails with "the job has ended".
- **Rejected.** Merging only the coordinator's copy leaves a window as long as `report`, in which a proposal is acknowledged and lost. Holding at every wave that collects results could block proposals for hours,
  since transfer counts can balance by chance. Equal hashes cannot, so only such a wave holds them.
- **Cost.** Two jobs on the thread pool at the end of a branch-and-bound. A record above 256 KiB does not travel in the wave. The coordinator uses its own copy, which can lack an update of the last milliseconds.
- **Tests.** `test_proposal_during_the_last_call_is_in_the_result`, `test_proposal_that_is_too_late_for_the_result_is_not_acknowledged`.
