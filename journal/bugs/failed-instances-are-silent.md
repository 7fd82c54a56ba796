# Failed instances left no word on standard error

Known from the manual of 4558818.

- **Cause.** The job exits 0, and only its result had `failed_count`.
- **Fix.** Every command that prints the result also says how many instances failed. The exit code stays 0, since a script that resumes a job until it exits 0 would never end.
- **Cost.** One search in the text of the result.
- **Test.** `test_failed_instances_are_announced`.
