# A leftover node saved its snapshots into the next job

**Found by** a model that tested e13a3b1.

**Symptom.** The directory was deleted and reused while a node of a defective build still ran. The new job resumed from that node's
snapshot.

**Cause.** No writer checked that the run's nonce was its own.

**Fix.** Each snapshot file, manifest and marker is written only after that check, and the [member
exits](reused-path-gets-other-result.md).

**Cost.** One listing for each such file.

**Test.** `test_processes_of_a_job_whose_directory_is_reused_stop`.
