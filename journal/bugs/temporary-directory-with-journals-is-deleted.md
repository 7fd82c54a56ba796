# `run` deleted a temporary job directory with client journals

- **Found by.** A model that read the launcher.
- **Symptom.** `run` without `--job-dir` failed before its first snapshot, and deleted the only copy of the clients' acknowledged updates.
- **Cause.** The launcher kept the directory of a failed job only for a snapshot or a saved task.
- **Fix.** It also keeps one in which any run has client records, and prints the commands that resume it. That of a cancelled job is still deleted, as with a snapshot.
- **Cost.** More failed jobs leave a directory.
- **Test.** `test_failed_run_keeps_a_temporary_job_directory_with_journals`.
