# Best-first search

## Problem

In depth-first order the proven bound stays near the root's until the search almost ends. The goal was to reach a given bound 10 times sooner on 16 workers than one thread with
`std::priority_queue`, within a memory limit. All figures are for the flow shop ta021 with the objective limit 2296, single runs on a loaded host, before the kernel was vectorized. A state has 400 bytes and takes 1 µs.

## The queue

Chunks already have priorities, and nodes already ask each other for earlier ones. So the queue is the node's chunks, with the bound as their priority. Chunks of single states would cost
more than the states, so a worker collects children in a private heap, loads the best chunk whenever that precedes its heap, and cuts the heap into 32 quantiles or more at each publication.
No encoding and no message has changed. Requests for earlier chunks keep a constant rate, where a depth-first search lets them decay.

## Storing the frontier does not scale

| Design | Bound | Cost |
|---|---|---|
| `std::priority_queue` | 2230; 2240 | 17 s and 9.8 M queued states; 36 s, 37 CPU-seconds and 12 GB |
| A replicated queue of 128 MiB per node, then depth-first, 4 × 4 (commit 749475e) | 2217 | 12 s, and 130 M tasks |
| The same with 1 GiB | No report in 12 s | The shards never had a moment without an uncommitted entry. |
| Probes, one thread | 2230 | 7.7 CPU-seconds, 23 MB |
| Probes, 4 × 4 on about 4 free cores | 2240; 2251 | 6 s; 10.4 s and 44 CPU-seconds |

Each expansion queues up to 15 children, so a worker produces about 400 MB/s, all of which is replicated twice. The limit is reached within a second, and after that the best states have
the largest subtrees, so the bound stalls. But a depth-first search with the threshold 2220 takes only 0.74 s. Recomputing the frontier is far cheaper than storing it.

## Probes

A probe is one step of iterative deepening on one queued state. It is the ordinary traversal with a tighter threshold, so a space that prunes by the threshold makes no child beyond it. A probe
that ends in time returns the same state with a better bound. One that does not is wasted, and the state is expanded by one level. The timeout is the time in which a worker may add that
expansion's bytes at 4 MB/s, and grows with the queue. Expensive states never reach 16 tasks in that time, so they are queued and not recomputed.

The step of the threshold must make the work grow by a constant factor. A state has no field for the size of its last probe, so every 16th probe is repeated with the old threshold, and the
step follows the ratio toward 2.5. The total is about four times the tasks of one search with the final threshold. Only the last probe of a state counts as tasks, so the task count of a fixed tree is exact.

Three mistakes each filled the queue again:

- Children stayed on the stack if their bound was no worse than the stack's. Below a probed state that is the whole probed region, whose frontier added 580 kB for each expansion.
- A publication needs a state on the stack, and that state was then expanded without a probe: 7 kB for each publication.
- A preemption of 4 ms ended probes with a timeout of 1 ms. A probe now also gets the tasks that fit into its time.

## Dives

The first design followed the best child to a leaf after one expansion in 16. That queued the siblings on the way, and needed its own state through publications. A dive is now a probe without a
limit, which stores nothing and backtracks for as long as its time lasts.

## Measured again

The first comparison gave 5 times sooner, with 2 to 3 cores for the 16 workers. With about 5 cores and unchanged code, 13 runs proved 2240 after a median of 1.6 s (0.55 to 4.85), against 29 CPU-seconds
of the thread. I had suspected that views, which the growing shards cause twice a second, cancel the waves. The reports' sequence numbers show about seven complete pairs per second in six runs, so they do not.

The overrun of a time limit is the final snapshot, at 0.7 to 1.5 GB/s, plus 0.15 s for the exit. Probes keep the queues near a third of their limit. Starting the snapshot early would need the storage's rate before
the first snapshot, and is not built.

## On hundreds of machines

On 500 one-core machines with churn, ta021 with `--best 20` took 31.4 s. For 14 s after a leave almost no worker was busy, and the task shards had 40 to 70 MB. A build that sampled each node twice a second
showed the same mechanism on 300 machines, though not that long a stall.

- **Why the shards were large.** The policy was built to fill a third of the limit: each worker could add 4 MB/s until the queue had 32 MiB. That rate suits loopback, and these machines carry about 25 MB/s with their whole core.
  Also, descendants with the stack's bound needed no probe, so one expansion could queue 5 MB.
- **What a checkpoint replicated.** About 1 MB, and up to 22 MB in half a second. A node sent 10 to 20 MB/s to its backups, and up to 90. A request for earlier chunks, every 36 ms, moved up to 1 MiB, which is sent five times.
- **Why all waited.** Four of five nodes had a pending checkpoint, and such a node is soon late by R40 and serves no thief. In the last 3 s the tasks were on a few nodes, and 10% to 30% of the nodes could give any.

A longer probe wastes no larger share of the time: a state wastes one timeout, and has at least that much work. So a large queue buys only precision of the order. Three changes follow.

1. Probes begin at 128 KiB, and their timeout grows with the square of the queue's size, up to the same 50 ms.
2. A stack that has queued 256 states returns to the queue.
3. A transfer of earlier chunks stops at 32 KiB.

| **Measured** as 4 × 2 on a loaded host, after 5.5 s, one run each | Mean queue of a node | Largest | Sent to backups in the first second |
|---|---|---|---|
| Before | 28 MB | 36 MB | 33 MB/s |
| 1 and 3, two runs | 2.6 and 2.7 MB | 6.5 and 7.3 MB | 2.6 MB/s |
| All, two runs | 0.6 and 0.7 MB | 0.7 and 1.0 MB | Not recorded |

Change 3 was not timed alone. In `BestFirstQueue.SubtreeWithOneBoundDoesNotFillTheQueue`, the old code fills all 128 MiB within a second.

| **Measured** on 200 to 300 machines, one run each | Took | Mean queue | Traffic of a machine | Workers busy |
|---|---|---|---|---|
| Before; churn every 5 s, pauses and crashes | 12.6 s | 10 MB | 12.1 MB/s | 54% |
| All changes; it ended before the first leave | 6.9 s | 0.8 MB | 2.0 MB/s | 83% |
| The same, with a quarter of the requests for earlier chunks: not chosen | 6.8 s | | 1.9 MB/s | 79% |
| All changes, on another cluster; churn every 2 s, pauses and two crashes | 7.2 s | | 2.3 MB/s | 85% |

In the last run, 54 leaves took 0.45 s in the median and at most 1.06 s. The bound rises as fast as before: as 4 × 1, 3 s prove 2237 and 2239 without the changes, and 2240 and 2241 with 1 and 3.
Starting the probes at 32 or 512 KiB gave 2235 to 2239, which is within the noise.

**Not built.** Back pressure from replication needs a signal to the workers, and would still let a fast link build a queue that a leave must copy. At the limit, running the worst states first would free memory
while the bound keeps rising, but the chunk pool would have to know the limit.

**Open.** A probe lasts at most 50 ms, so a search of hours still fills its queues, and so do states that are too expensive to probe. Such a node's leave copies up to `--queue-memory-mib`.
