# `lifeline.submit` needs `flock`

Found by a model that tested 4558818.

- **Symptom.** It raised OSError on a file system without locks.
- **Cause.** A lock on the log was the only sign of a submitter.
- **Fix.** Without locks, the file that gets the submitter's exit code is that sign.
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_submit_works_without_file_locks`
