# A backup of a running job did not resume over its own run

**Found by** a model that tested 5e731dd.

**Symptom.** The run saved a further snapshot after the backup. Once the backup was extracted over it, every start failed with "was
changed".

**Cause.** The extraction replaced the partial solution file by a shorter one of the same name, and left the later snapshot, which the
founder chose.

**Fix.** `run-N/solution-size-K` records the size of the partial file. A founder passes over a snapshot that `job.json` does not list if the file is now
shorter.

**Rejected.** Passing over every unlisted snapshot: a run can end between the writes of its manifest and of the list. A record inside the
snapshot's directory: a test requires that the loss of any file there is reported.

**Cost.** One small file for each snapshot. Snapshots of earlier releases lack it, so delete the job before you extract a backup of such a
run.

**Test.** `test_backup_of_a_running_job_resumes_over_a_later_snapshot_of_its_run`.
