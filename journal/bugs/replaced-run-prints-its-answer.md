# Members without the directory printed an answer that lacked acknowledged updates

**Found by** a model that listed the known bugs of 4558818.

**Symptom.** A second run on the job directory acknowledged updates. The `--seed` members of the first run, which could not reach it, finished, printed their own answer and exited 0.
They did the same while the writer of their own run was paused in a write that a later run then revoked.

**Cause.** Only the write to the shared directory was fenced. A member with `--seed` stored and printed its copy at once, and a tool took a small result from the view.

**Fix.** R133; [the decision](../unconfirmed-results.md) has the options and what remains.

**Cost.** In a job with clients, such members and tools get the result after the writer's sync, and each member opens a connection to the writers. Without a writer they exit 75.

**Test.** `test_unconfirmed_results.py`.
