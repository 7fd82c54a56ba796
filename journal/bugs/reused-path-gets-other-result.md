# A launcher printed the result of the next job at its path

**Found by** a model that tested e13a3b1.

**Symptom.** Its directory was moved, and another job finished at the old path.

**Cause.** A result was compared with the `job.json` beside it, and not with the reader's job.

**Fix.** Launchers and nodes compare it with their own fingerprints, and store none beside a foreign `job.json`. A member exits when its
directory has another [job id](../job-identity.md) and lacks its nonce.

**Cost.** None.

**Test.** `test_launcher_whose_directory_is_reused_prints_no_result`, `test_processes_of_a_job_whose_directory_is_reused_stop`.
