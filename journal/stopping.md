# Stopping without losing work

## Problem

A leave asked running tasks to split and committed a final checkpoint. A suspension did neither, a leave gave up after 100 ms, and nothing made a task split while all workers
were busy. So a job with a short time limit never advanced, and one crash repeated 19.6 s of a task that polled `should_split` as documented.

## One stop sequence

`TaskService::stop_workers(deadline)` serves a leave, a straggler and a suspension. The final checkpoint follows the end of the running tasks, or the deadline. It only has to be
in the log: a capture is a later entry, and the next primary adopts the longest log.

| How a suspension awaits it | Outcome |
|---|---|
| Each primary delays its capture | Impossible: a shard is captured before it applies anything from the snapshot's view (R14). |
| A snapshot at once and a second one later, as for leavers | Not built. It writes a large job twice, and a suspension has no notice that could expire. |
| Members stop when a view has the suspension | Not built. A job whose snapshots fail must keep running, and the view does not show when the next attempt is due. |
| A wave stops the workers, and its completion starts the snapshot (R34) | Chosen. |

A member answers a wave only after its children, so stopping in `summarize_node` would have cost the deadline once for each level of the tree. It stops when the request arrives.
After a failed snapshot the workers restart without a rollback, which would have ended every long task at each attempt.

A suspension waits 1 s for tasks. A longer wait would gain little, since a polling task has split within the last second anyway, and it would delay every time limit of a job whose tasks
never poll. Progress that is held back for child processes is awaited beyond that second.

The first version made a leaver wait for any pending checkpoint. Five simulated scenarios then failed: a thief whose victim's channel was blocked stayed for seconds.
A leaver now waits for speculative chunks only if the job's checkpoints are large enough to explain the delay.

## Splitting by age

| When `should_split` becomes true | Outcome |
|---|---|
| At each checkpoint | Not built. A task that prepares for longer than the interval would split at its first call, and so would its parts, without any step. |
| At a fixed age | The same, and each call would read the clock. |
| At a checkpoint, if the time since the first call is at least 0.5 s and ten times the time before it | Chosen. Repeated preparations cost at most a tenth. |

No checkpoint waits for the split (R8), so the next one may be the first to have it. A crash thus repeats up to two intervals. A task that first polls after a long step splits only every ten steps.

The first version had no backoff, so a task that restarted its interrupted call never ended ([bug](bugs/split-by-age-never-ends.md)).

## Cost

| Path | Before | After |
|---|---|---|
| A task that neither polls nor spawns by key | | Unchanged. A batch copies 16 more bytes. |
| `closure-benchmark sequential 300000`, instructions under `callgrind` | 286.1 million | 293.6 million |

The second row is the comparison by which a record buffer finds the first record of each task. Marking the buffer before each task instead would have slowed searches without keys.
User times were 0.44 to 0.60 s before and 0.50 to 0.55 s after, for 3 million states on a loaded machine.
