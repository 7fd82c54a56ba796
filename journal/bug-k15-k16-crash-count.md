# The count of three crashes includes unrelated kills, and misses an `exec`

**Found by** a model, by reading.

**Symptom.** Three kills during memory alerts fail a healthy job, until `lifeline restart`. A task that calls `exec` without `fork` ends
node after node, and the job names no cause. Both show on real processes. An out-of-memory kill between two samples is missed by the same
reasoning, and was not reproduced.

**Cause.** No code of the node runs at such a death, and no other process learns its cause.

**Open.** These options were reasoned, and none was built. The `oom_kill` counter of the control group is exact, but the survivors are on
other machines, and [a watchdog dies with the node](memory-exhaustion.md). Wrappers of the `exec` functions would have to report the crash
before the call, and so would also end a task whose `exec` fails, and would bypass a site's preloaded hooks for every child process.

**Test.** `test_unrelated_kills_during_memory_alerts_do_not_fail_the_job` and `test_task_that_calls_exec_without_fork_fails_the_job` are
expected failures.
