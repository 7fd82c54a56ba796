# A launcher printed the next job's result

**Found by** a model that tested e13a3b1.

**Symptom.** A machine of `run --hosts` missed a short job, reached the next one at the same ports, and exited 0 with its result.

**Cause.** The launcher accepted any result from its seeds.

**Fix.** A first contact counts only if it has the launcher's problem and build. Its [job id](../job-identity.md) then holds for all others.

**Rejected.** An id derived from `--start-time` would refuse launchers whose times differ by a second, which work.

**Cost.** None.

**Test.** `test_launcher_that_has_missed_its_job_does_not_report_the_next`.
