# A moved job took another job's solution path

**Found by** a model that tested e13a3b1.

**Symptom.** A job directory was moved beside another job with the same file name. It wrote there, and replaced that job's 4,095 lines by
its own 10, with exit code 0.

**Cause.** A path was chosen if any file `FILE.part-*` existed there.

**Fix.** Only a file whose name has the id of one of the job's own runs counts.

**Cost.** One listing of each run's directory at a start.

**Test.** `test_job_that_is_moved_beside_another_keeps_its_own_path`.
