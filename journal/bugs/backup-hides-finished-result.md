# A backup hid the result of a finished job

**Found by** a model that tested 4558818.

**Symptom.** The backup of the cancelled job replaced result.json. The backup of an earlier build made the result count as another job's.

**Cause.** Every end has the same name, and the result was compared with the build in the older job.json.

**Fix.** A job that `lifeline restart` has reopened also stores its answer in its run's directory. That copy wins over the end of an
earlier run, and the next start restores result.json. It is no hard link, because `cp` writes in place. An answer of the same job and
problem from a run after job.json may have any build.

**Cost.** Such a job stores its result twice.

**Test.** `test_backup_of_a_cancelled_job_takes_back_no_answer`, `test_backup_of_an_earlier_build_hides_no_answer`.
