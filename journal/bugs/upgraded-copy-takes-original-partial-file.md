# The copy of a job of release 0.1 used the original's partial file

**Found by** a model that tested e13a3b1.

**Symptom.** A project was copied with its partial file and upgraded. The copy renamed, extended and deleted the original's file.

**Cause.** Release 0.1 did not record the job directory, so there was no relative position to follow, and no way to tell a copy.

**Fix.** The founder looks for the job's own partial file at each ending of the original path, under each ancestor of the job directory that
does not contain that path, closest first. A file at the original path is only copied.

**Cost.** A job of release 0.1 that is upgraded in place copies its saved lines once, and leaves the old partial files.

**Test.** `test_job_of_release_0_1_finds_the_partial_file_that_was_copied_with_it`.
