# Child processes, and tasks that outlast a notice

## Problem

Tasks call external codes, and a workload manager signals every process of a reclaimed node, often the children first. With
`std::system("sleep 2")` in the leaves, 20 of 20 jobs failed at 86cb869 if the task threw on a bad status, and 3 of 20 counted the
killed child's result if it did not. With the children signalled 0.5 s ahead, all five directed tests fail on that commit.

## Which results are suspect

The exit status does not tell. A shell outlives its killed `sleep` and exits 0, and a solver prints its best solution so far. So every
result is suspect while the process has had a child. Wrapping `fork`, `posix_spawn` and `popen` would name the task, but misses `vfork`
and a helper that all tasks share. The kernel knows: `waitid(WNOWAIT)` shows a live child, and `getrusage(RUSAGE_CHILDREN)` changes when
one is reaped. Both run at most once in 100 µs.

A shell's `> >(tee log)` leaves a child that the process inherits across `exec`. It would have delayed every round by a second, and
would have been killed at the exit, so such children are listed before `main` and excluded.

One rule covers results, exceptions, crashes and updates of objects: output leaves the process 1 s after the latest child, and that
clock stops at the notice.

## Where to hold the output

| Option | Cost |
|---|---|
| The worker sleeps before it publishes | Ten times slower with children of 100 ms |
| The publication waits, and the worker takes another chunk | 1 s for each level of the tree |
| The checkpoint waits | It is pending for 1 s of every 0.8 s, and no steal is served meanwhile. |
| **The collected progress waits, and only its chunks cannot be stolen** | The workers never wait. |

Only the last was built. 1,600 leaves of 100 ms as 4 × 4, three alternating runs on a loaded host: 11.1 to 11.2 s at 86cb869, and 13.2 to
13.6 s now. That is a second until the root's children can be stolen, and a second at the end.

Updates of objects do not pass through a checkpoint, and a table entry from a killed child would be wrong for good. The task waits
before each. That is slow beside a permanent helper process; restricting it to children that have ended would be fast, but wrong for a
task that reads a solver's last output before `pclose`.

## Found on the way

- `system` ignores SIGINT in the whole process while it waits. Ctrl-C killed the children and never reached the node.
- A node that had left never exited while a task was reading from `popen`: `fflush(nullptr)` waited for that stream's lock.
- `SIG_IGN` for SIGPIPE was inherited by every external code. It is now an empty handler, which `exec` resets.
- Killing the children at the exit races with a task that starts the next one, so the other threads are stopped first.

## Finishing the running tasks

Nine tasks of 120 s, on nodes with 150 s of notice after 80 s, never finished, because a leaver dropped its running tasks at once.

| Option | Risk |
|---|---|
| Delay the whole leave | The handover gets only the rest of the notice. If the real notice is shorter than `--leave-timeout-ms`, a reclaim of half the nodes becomes a crash of half the nodes. |
| Leave as before, and send a late result to the chunk's new holder | The task runs twice meanwhile, and a second path commits results. |
| **Two steps** | The first view moves the vote, the backups and the objects, and gives the leaver's shard a full set of staying replicas. A kill after that loses only the running tasks. |

The second step is the ordinary leave. A leaver whose tasks end within 100 ms takes only that one, so short tasks cost no further view.
Nobody knows which task fits, so one that does not is repeated later than before, by up to the finishing time. That time is the leave
timeout less 5 s, within a half and three quarters of it. A task that cannot fit uses `is_leaving()`.

The share of repeated work needed no new counter in snapshots. The granted time that no account explains is either rolled back or still
running, and each node reports the second part as of its latest committed checkpoint.
