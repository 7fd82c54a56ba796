# `cancel` hung if a node resumed the suspended job

**Found by** a model that tested e13a3b1.

**Symptom.** It followed the new run to its end, and never cancelled it.

**Cause.** It waited 2 s for a successor, as `wait` does, and then had no deadline. `snapshot` used the same call.

**Fix.** It stores the cancellation at once, which also ends a run that has just started. `snapshot` follows a restart, and waits for its
snapshot to start, only for `--timeout-s`.

**Cost.** None. A snapshot that has started may still take any time.

**Test.** `test_cancel_ends_a_suspended_job_that_a_node_is_resuming`.
