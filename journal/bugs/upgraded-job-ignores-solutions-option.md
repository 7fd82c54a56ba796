# A moved job of an earlier release refused its new `--solutions`

**Found by** the existing tests after a merge, and by a model that tested it.

**Symptom.** The node exited 1, and said that the job does not write to its old path, which the user had not given.

A copy exited 0, and wrote to the original's path.

**Cause.** [An earlier fix](upgraded-job-refuses-its-arguments.md) replaces the parsed problem by the recorded one, and the requested
path was read afterwards.

**Fix.** The path is read first.

**Cost.** None.

**Test.** `test_job_that_release_0_1_suspended_resumes_at_another_path`.
