# A killed `--hosts` job failed on its first machine at another index

**Found by** a model that tested the job ids.

**Symptom.** That machine's launcher exited 1 without the result.

**Cause.** Its nodes joined the new job with a directory whose `job.json` had the killed job's id.

**Fix.** On a machine other than the first, a directory with runs is left alone. The nodes get a temporary one, and the launcher stores the
result like a `--seed` node.

**Rejected.** Clearing the id: the result would end the earlier job, which may still be running.

**Cost.** On that machine the file is `result-JOB_ID.json`.

**Test.** `test_launcher_prints_the_result_in_the_directory_of_an_earlier_founder`.
