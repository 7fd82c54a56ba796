# A long recovery timeout prevented every restart

**Found by** a model that tested e13a3b1.

**Symptom.** With `--recovery-timeout-s 62` and a silent majority, all healthy nodes exited 75 and no run started.

**Cause.** The join timeout of 60 s ended the wait before the run could be found dead.

**Fix.** The join timeout starts again with each observation of a silent run, because that wait is bounded by the run's own timeouts. If the
protocol's join times out meanwhile, the next session continues with the observations.

**Cost.** A node can wait for a silent run for longer than `--join-timeout-s`.

**Test.** `test_survivors_of_a_silent_majority_wait_for_one_recovery_timeout`, whose join timeout is half the recovery timeout.
