# A launcher missed a large result on a slow link

**Found by** a model that tested e13a3b1.

**Symptom.** The other launcher killed its nodes 2 s after the end, while they were sending 40 MB.

**Cause.** Only nodes could send the result.

**Fix.** The [launchers pass it on](hosts-launcher-misses-short-job.md) themselves, and allow 1 s for each 10 MB.

**Cost.** None beyond that.

**Test.** `test_every_launcher_prints_the_result_of_a_job_that_ends_at_once` covers the mechanism, without a slow link.
