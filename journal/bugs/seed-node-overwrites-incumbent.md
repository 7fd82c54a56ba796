# A node with seeds overwrote the incumbent of another job

**Found by** a model that tested 4558818.

**Symptom.** `status` of a suspended job showed the value and witness of a job whose `--seed` node had used its directory.

**Cause.** progress.json was written without a check, and named no job.

**Fix.** The node writes no progress and no sample into a directory of another job. The file has a job id and a checksum, and the fence of
a run.

**Cost.** A read of job.json and of progress.json for each write.

**Test.** `test_seed_node_changes_no_file_of_another_job_in_its_directory`, `test_damaged_progress_file_is_not_shown`.
