# A moved Python job misses its modules

Found by a model that tested 4558818.

- **Symptom.** After a move of the project, the same script raised ModuleNotFoundError.
- **Cause.** The nodes had only the `sys.path` of the first call.
- **Fix.** `python/program` has the paths of the latest call, and a missing one follows the move of the job directory.
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_moved_project_resumes`
