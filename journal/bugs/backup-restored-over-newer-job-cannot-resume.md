# A backup that was restored over a newer job could not resume

**Found by** a model that tested e13a3b1.

**Symptom.** The partial file was lost, and a backup was extracted over the project. Every start chose the newer run's snapshot, and failed.

**Cause.** The choice of the snapshot ignored the solution file.

**Fix.** A snapshot of a run that `job.json` does not know shows such a restore. It is passed over, with a warning, if only earlier runs
have a partial file. Restart markers apply as for any fallback.

**Rejected.** The same rule for listed snapshots: a partial file that is merely late would cost the latest snapshot.

**Cost.** None.

**Test.** `test_backup_that_is_restored_over_a_newer_job_resumes`, with and without the newer file.
