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

**Errors.** An unrelated kill during an alert counts, [with a higher limit](#which-deaths-count). A kill is missed if the process
crosses the second half of its memory between two samples, or if it did not grow and another process took the memory.

The first tests announce a limit in `RLIMIT_RSS` and send SIGKILL above it, and their control group files are mocks.

## Alerts of live processes

A founder counted every alert file, also that of a paused or cut-off process, or of one that was just leaving the old run. Three runs that
each ended with a node paused during its alert failed a healthy job; the test reproduces that.

| Option | Verdict |
|---|---|
| A pid and host in the file | On paper: only a founder on the same host can check it. |
| A file that the process refreshes | On paper: a paused process looks dead, and the founder must wait for a refresh. |
| **A lock that the kernel releases at the death** | Built. The file gets its name after the lock, and loses it before. |

An uncounted file stays, so a later founder counts it if the process dies after all. Without locks in the file system every file counts, as
before, because the opposite error never ends.

## With the kernel's OOM killer

A root-only test creates a control group of 200 MiB below its own. The kernel killed three nodes in turn, each had sent its alert, and the
fourth failed the job with "out of memory". That ran with version 1 of the interface. The test's branch for version 2 has not run.

## Growth of replicas

A restart fills each node to about half of its limit within a second, which looks like a task that is about to exhaust the memory. A
reclaim without notice during the load then counted as a task crash, and three such nodes failed a healthy job. The first remedy suppressed the alert of a node with sizable
replicas while a shard was unloaded, while it received a copy, or if a larger member existed. **Wrong guess:** the first condition alone. The
backups fill after the primaries have loaded, and alerted in 3 of 3 runs. But the exemptions hid a task's real exhaustion on every learner.

| Option | Verdict |
|---|---|
| Subtract the growth of the replicas, and alert for any remainder | On paper: messages and the allocator's overhead are a remainder, and suffice near the limit. |
| Blame placement while the view shows room on other members | On paper: sizes in the view lag, so a job that outgrows all nodes quickly would restart for ever. |
| **The replicas are the cause if they account for an eighth of the last quarter of the growth; such a death counts only if the run is lost** | Chosen. |

**Wrong guess:** a third. With values of 1 MB, nodes without workers were 2.5 times as large as their replicas, and blamed their tasks in one run of the suite.
The count includes partial copies, loads, retained log entries and operations that wait for the executor, and is a high-water mark, because replicas that have moved away stay resident. Without that, two of 48 nodes blamed
their tasks while they shed replicas. A wrong attribution in either direction still ends with a named error: after three crashes, or after three runs. Only a founder with the job directory counts
runs. Queued object requests are not counted as replicas, so a primary with 200 MB of them and a limit of 200 MB blamed its tasks.

## Which deaths count

**Problem.** An alert lasts from up to 2 s before the limit until 3 s after the last growth. Three unrelated kills or mere pauses in such times failed a healthy job, while a node above `memory.high` never died, and so did not count reliably.

| Option | Verdict |
|---|---|
| Run a suspect task in a worker process, whose death has a known cause | On paper: a running node cannot switch, forced worker processes change what `make_root` shares, and `memory.high` would stall the node too. |
| Count only the deaths that share a task | On paper: only an isolated `Task` has a stable encoding, so a bag or a skeleton would end node after node. |
| A shorter alert | On paper: a late sample or a slow file server would then hide a real exhaustion for good. |
| **Two levels, with the limits of worker processes** | Built. Three deaths fail the job if one of them is certain, and eight in any case. |

A death is certain if the process has reported a crash, or was at its limit: less than a sixteenth of its size was available, or less than it grew in 50 ms. A missed sample thus costs further deaths, and no hang.
The view keeps only the count. A founder reads the level from a second file, and a voter from the alert. If that evidence is lost, the next death renews it.

Only a death counts. A voter knows it by the closed connection, or by a silence of 60 s. A process that the kernel stalls instead of killing it exits by itself.

**What remains.** Eight kills during alerts still fail a healthy job, and so do three if one comes at the limit.
