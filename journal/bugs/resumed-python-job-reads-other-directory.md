# A resumed Python job reads another directory's files

Found by a model that tested 4558818.

- **Symptom.** `Job(DIR).resume()` from a sibling project mixed the data of both.
- **Cause.** Nodes kept the working directory of whoever started them.
- **Fix.** They change to that in which the job began, or to which the project has moved.
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_job_that_has_moved_alone_keeps_its_working_directory`
