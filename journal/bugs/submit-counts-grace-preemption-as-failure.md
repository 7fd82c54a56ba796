# `submit` gave up after preemptions with a grace time

**Found by** a model that tested e13a3b1.

**Symptom.** It exited 1 with "exited without progress" during long tasks.

**Cause.** A node that leaves within the grace time ends its job as COMPLETED or FAILED.

**Fix.** A job with a `PreemptTime` counts as reclaimed.

**Cost.** `squeue` is called with `--Format` in place of `--format`.

**Test.** `test_jobs_that_exit_in_the_grace_time_of_a_preemption_are_no_failures`.
