# A paused node changed the files of the next job at its path

**Found by** a model that reviewed 4558818. The loss of a snapshot file was a known issue.

**Symptom.** A job was paused, its directory was moved, and another job ran at that path. The first node then continued. The finished job
had 880 distinct lines for 1,500 in `instances.jsonl`, `status` showed the optimum of the other program, and a snapshot file could be
deleted or truncated.

**Cause.** Every file was opened by path. Some writers checked the job first, and others did not. No check was atomic with its write.

**Fix.** One guard below all writers: see [job-files.md](../job-files.md).

**Cost.** Two opens of a directory and one `stat` for each change of a name.

**Test.** `test_paused_node_changes_no_file_of_the_next_job_at_its_path`,
`WriteFence.R71PausedSnapshotWriterReplacesNoFileOfTheNextJobAtItsPath`, `faults.check_reused_path` on NFS.
