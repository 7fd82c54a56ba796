# With SIGCHLD ignored, every Python command succeeds

Found by a model that tested 4558818.

- **Symptom.** `lifeline.check` passed a search whose tasks all raise, and a refused `run` returned the old result.
- **Cause.** `waitpid` fails with ECHILD, and `subprocess` then reports the exit code 0.
- **Fix.** A supervisor process waits for each command, and writes its exit code to a file.
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_failures_are_noticed_while_sigchld_is_ignored`
