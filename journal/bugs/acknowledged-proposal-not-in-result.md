# An acknowledged proposal was not in the result

Found by a model that tested 4558818.

- **Symptom.** `lifeline propose` acknowledged the value 96 during the last call of `make_next_child`, `status` showed it, and the job finished with 100.
- **Cause.** Only a running task copied the record `incumbent` into its result.
- **Fix.** `FinalIncumbent`: the record's home reads it for the last wave, and the coordinator adds it to the result. From that read until the next wave or view, the home holds the clients' updates of the record.
  A proposal that is too late therefore fails with "the job has ended".
- **Rejected.** Merging only the coordinator's copy leaves a window as long as `report`, in which a proposal is acknowledged and lost. Holding at every wave that collects results could block proposals for hours,
  since transfer counts can balance by chance. Equal hashes cannot, so only such a wave holds them.
- **Cost.** Two jobs on the thread pool at the end of a branch-and-bound. The last wave carries the record, which has at most 16 MiB, up the tree.
- **The first fix was incomplete.** It left a record above 256 KiB out of the wave, and used the coordinator's copy, which can lack an update of the last milliseconds. That was found by reading, and never reproduced.
  `test_large_proposal_during_the_last_call_is_in_the_result` covers the wave with a large record, but also passed with that copy, because on loopback the copy arrives before the acknowledgement.
- **Tests.** `test_proposal_during_the_last_call_is_in_the_result`, `test_proposal_that_is_too_late_for_the_result_is_not_acknowledged`.
