# A `--hosts` job resumed with a new build only on its first machine

**Found by** a model that tested 4558818.

**Symptom.** The other launchers refused the build and named `lifeline restart --accept-build`, which said that no job had started.

**Cause.** Such a machine has a `job.json`, but no run, and `restart` refused every directory without a run.

**Fix.** `restart --accept-build` clears the build of a description that no founder has used, and takes back the copy of a cancellation or failure. The launcher does not do so by itself: on a shared
directory, a machine with the wrong build would then displace the right one.

**Cost.** None.

**Test.** `test_job_resumes_with_an_accepted_build_on_every_machine`.
