# `submit` started a moved job again

**Found by** a model that tested e13a3b1.

**Symptom.** After the project directory was renamed, the same command made a new job directory.

**Cause.** The hash and the recorded command had the program's absolute path.

**Fix.** A program below the job directory's parent counts by its relative path. A directory with the old name is still found.

**Cost.** None.

**Test.** `test_same_command_finds_its_job_in_a_moved_project`.
