# Tasks that exhaust a node's memory

**Problem.** SIGKILL from the OOM killer runs no handler, so it was an ordinary crash. The task ran again on another node, and with
a manager that replaces nodes this never ended; the test reproduces that. Counting kills of the nodes that hold one task is wrong,
because preemption does the same.

| Option | Verdict |
|---|---|
| A watchdog process that reads `oom_kill` after the node's death | Exact, but Slurm and Kubernetes kill it with the node, and it doubles the processes. |
| The node aborts shortly before its limit | Kills nodes that would have survived. |
| Lower `RLIMIT_AS`, so that allocation throws | Address space is not resident memory. |
| **An alert in advance, which counts only if the node then disappears** | Chosen. Only this one was built. |

A node alerts while its growth over the last 1 to 2 s exceeds the available memory, or while it grows at all within 3% of the limit, and
for 3 s afterwards. It tells the voters, and creates a file for later runs. The sample interval is the time in which 16 GB/s would use up
the available memory, between 10 ms and 1 s. The limits are read only after the resident size has changed by 1 MiB.

**Errors.** An unrelated kill during an alert counts; three fail the job, and `lifeline restart` resumes it. A kill is missed if the process
crosses the second half of its memory between two samples, or if it did not grow and another process took the memory.

**Not tested** with the kernel's OOM killer. The tests announce a limit in `RLIMIT_RSS` and send SIGKILL above it, and the control group
files are mocks.
