# `report` used the output of a killed child

**Found by.** A model that tested e13a3b1.

**Symptom.** A reclaim signalled the child of `report` 0.5 s before its node. The job finished with 0 for 100.

**Cause.** The coordinator proposed the outcome at once. Only the worker pool, object calls and failures observed the [release
time](../child-processes.md).

**Fix.** An outcome or exception from the coordinator's background job becomes ready only at its release time. After a notice it
never does, and the next coordinator computes it again. `combine`, `apply` and `make_search` are not held. The first two must be
pure functions; a `make_search` that read a killed child gives a fingerprint that other nodes refuse by name.

**Cost.** 1 s before the result, if the coordinator has just had a child process.

**Test.** `test_output_of_a_child_that_ends_before_the_notice_does_not_count`
