# A long lease kept new nodes from resuming a job

**Found by** a model that tested e13a3b1.

**Symptom.** With `--lease-ms 30000` and the old hosts powered off, each new node exited 1 after 60 s.

**Cause.** As in long-recovery-timeout-never-restarts.md: the verdict needs 2.5 leases, and the join timeout came first.

**Fix.** The same.

**Cost.** The same.

**Test.** `test_joiner_waits_for_the_recovery_timeout_of_the_run_beyond_its_join_timeout`.
