# A new client failed during a suspension

**Found by** a model that tested 4558818.

**Symptom.** It got `job_ended` after 0.05 s, although the job resumed 3 s later.

**Cause.** Only a client that had reached the job waited.

**Fix.** Every client waits for its timeout. One that has reached the job also waits 2 s after `result.json` appears, since the members release their
held replies only then.

**Cost.** A client of a job that stays suspended fails only after its timeout.

**Test.** `test_client_that_starts_during_a_suspension_waits_for_the_next_run`.
