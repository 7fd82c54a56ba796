# The count of three crashes includes unrelated kills, and misses an `exec`

**Found by** a model, by reading.

**Symptom.** Three kills during memory alerts fail a healthy job, until `lifeline restart`. A task that calls `exec` without `fork` ends
node after node, and the job names no cause. Both show on real processes. An out-of-memory kill between two samples is missed by the same
reasoning, and was not reproduced.

**Cause.** No code of the node runs at such a death, and no other process learns its cause.

**Fix for `exec`.** The executable wraps the `exec` functions, and `syscall` checks their numbers. A call by user code in the node's own process is a crash. A
child process passes its call on to the next `execve` or `execvpe`, which may be a site's preloaded hook.

**Cost.** The crash must be reported before the call, so an `exec` without `fork` that would have failed also ends the node. A preloaded hook of only another `exec`
function is not called.

**Fix for the kills.** [They have a higher limit](../memory-exhaustion.md#which-deaths-count), unless a process was at its memory limit.

**Open.** An exit in inline assembly, and a kill between two samples. A seccomp filter for the first needs `no_new_privs`, which child processes inherit. These options were reasoned, and none was built. The `oom_kill` counter of the control group is exact, but the survivors are on
other machines, and [a watchdog dies with the node](../memory-exhaustion.md).

**Test.** `test_task_that_calls_exec_without_fork_fails_the_job` and `test_unrelated_kills_during_memory_alerts_do_not_fail_the_job`.
`test_task_that_exits_by_inline_assembly_fails_the_job` is an expected failure.
