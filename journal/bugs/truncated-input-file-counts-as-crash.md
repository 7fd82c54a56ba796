# A truncated input file counted as a crash of a task

**Found by** a model, as a lead. Another reproduced it with real processes.

**Symptom.** After the truncation of an `InputFile`, nodes died with SIGBUS. Three failed the job with `task_crashed`, and one left no result.

**Cause.** A task read beyond the new end of the mapping before any check had seen the change.

**Fix.** The crash handler first compares the status of the mapped files. After a change it counts no crash, and the job fails with
`input_file_changed`.

**Cost.** One `statx` for each input file at a crash.

**Test.** `test_truncation_of_the_mapped_file_fails_the_job_and_crashes_no_node`.
