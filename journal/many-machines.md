# Runs on many machines

docs/performance.md has the figures. This file has the path to them.

## Steps

| Step | Finding | Change |
|---|---|---|
| 24 machines | 8.1% of the time was preempted, by packets. | A quarter of the packets; see failure-detection.md. |
| 1,000 processes on a saturated host | Once the quorum reports aged, every node pinged every voter (746 connections), rival coordinators preempted each other, and no view was decided for 20 s. Leavers missed their deadline and a shard was lost. The answer was exact after a restart. | Only nodes with a silent neighbor ask the voters; the Paxos backoff grows with the round; report retries slow down. A second run on the still saturated host also lost a shard, so the gain is not shown. There is no run of 1,000 processes on an idle host. |
| 300 machines | Preempted time was 7.6% again. The timeline sampled the whole tree up to seven times a second. The first guess, steals caused by descheduled workers, was wrong: a node is asked about once a second. | The sample interval grows with the node count. Preempted time at 1,000 machines was then 5.2%. |
| 156 machines | `sequential` itself lost 6% there, against 0.9% in the series with 300 and 1,000 machines, so a control run belongs in every series. Two runs hit time limits that had been set for 96% efficiency. | Longer limits. |
| 1,000 machines | Exact in all six runs. Joins and leaves in bursts were slow. | See below. |

The schedule was meant to put all voters among the oldest nodes. But voters are chosen by a hash from whole batches of joiners, so the
voters were sent their notice separately, at the same second as the 333 oldest nodes.

## The coordinator in a burst

At 1,000 machines a view took 100 to 200 ms, and a leave needs five or six in sequence: mark, promote, drop, replace voters, remove.
The coordinators used 2.7 and 3.4 s of CPU time and held 600 and 454 connections, against 0.8 s and 43 at the median. Beside four
workers on one core, the network thread gets a fifth of it, so that CPU time corresponds to about 15 s: the length of all bursts together.

Options:

1. Lower the workers' priority when they outnumber the cores. Built; measured below.
2. Send reports up the tree, merged, so that the coordinator has no new connections. Built later; see report-tree.md.
3. Let a leaver exit once it is in no replica set, without the view that removes it. Not built; saves one view.
4. A node with `--workers 0` as coordinator. Available today, but not a default.

Option 1 (nice +10) on 300 one-core machines, alternately: 150 nodes, 150 joiners at once, then 150 leavers at once.

| Workers' priority | Joiners busy, p50 and p99, ms | Notice to exit, p99, ms | Efficiency of the 20 s job |
|---|---|---|---|
| Unchanged | 698, 1,152; 503, 875; 415, 723 | 1,064; 902; 977 | 80.5%, 81.6%, 80.9% |
| Lowered | 271, 472; 213, 314; 216, 336 | 780; 841; 726 | 83.1%, 83.6%, 83.7% |

It is now the default. An earlier measurement elsewhere, in which nice 19 doubled the round trip, had argued against it. It has not run on
1,000 machines. Leaves gain little, so they are probably bound by the number of views and of new connections: options 2 and 3.

## 600 machines

There was no second run on 1,000 machines. With reports through the
tree and the cheaper steals, 600 machines gave p99 figures of 294 ms for joins and 430 ms for leaves, and no false eviction. The plan's first run
was meant to have 300 joiners at once, but the command reached some machines up to 12 s late, so only its leave is reported. The tens of machines
got their command up to 8 s late, which cost the first static run about 0.15 points.

I expected the static efficiency to rise, since steals had been most of the messages in the simulator. It went from 93.6% to 96.6% of `sequential`'s,
but `sequential` itself lost 3.4% in this series instead of 0.9%. On 16 one-core machines, where `sequential` reached 95.0%, a run of 65 s gave:

| Variant, one run each | Efficiency |
|---|---|
| Default, four workers | 90.5% |
| One worker | 91.0% |
| `--replicas 1` | 91.2% |
| `--lease-ms 20000`, so a tenth of the pings | 91.0% |

No single source dominates, and each of the two that could go is worth about half a point. Both are needed for the crash goals.

The read of one round trip gained less than its 50% on loopback: a read blocks for about 4.5 ms on four-core machines, against 5.6 ms before on
eight-core ones. It waits for the slowest of three replies, through tunnels that compete with the workers. Not built: spare threads that run while
a worker is blocked. Eight workers on four cores approximate that, and reached 87.2% instead of 79.7%.

## Power loss

Three nodes wrote a snapshot every 0.5 s to a disk limited to 40 operations a second, and the machine lost power and its unsynced writes.
Snapshot 15 had its shard files and no manifest. Two nodes resumed from snapshot 14 and gave the exact result.

## The promise check on 32 machines

The record is incomplete: the logs of the two client machines, one of them the first coordinator, were too large for the collection and
were lost. So promise 3 is untested there, and promise 4 fails for the one eviction that the lost log held (the node did log `fenced`).
Promises 1 and 5 passed, and done came 30 ms after the last task.

There was one real finding. A node without the job directory was paused and evicted, and the job ended during its pause. Nobody could tell it
the outcome, so it tried to rejoin for 60 s and exited 75, not 0.

A member that stays for such a node would hold its allocation after every silent crash. A new connection does not help, since the paused
process cannot complete a handshake. But its kernel accepts data on the existing ones. So its neighbors keep those open, and write the
result to them before they exit. That covers a pause of any length, but no partition. The node still waits for the join timeout when
all contacts refuse, because a job with fixed ports can restart at those addresses.

## Deep trees, closures and slow nodes (commits dfac245 and a0af672)

docs/performance.md has the figures of `deep_tree.toml` and `slow_nodes.toml`.

- **T3L.** The simulator had predicted 84.7% after scaling, and three runs gave 83.9% to 85.0%. Waiting fell from 21% to 7.5%, but preemption rose from 3.8% to 6.1%, since a node now gets 80 steal
  requests per second instead of 39. The rest of the gap to a bushy tree is split between those two. A file update reached the machines during the third run of 0.1.0, which lies between its other two.
- **Reference traffic** went from 86.1% to 89.4% with batched reads: preemption fell from 12.5% to 8.0%, and waiting and publishing rose from 0.5% to 2.2%. A bushy tree without references reaches 96.5% on these
  machines, so 95% needs nearly all of the remaining packets to go. An earlier series with 12 nodes and no client had given 88.2% to 88.6% for the old design, and 97.5% without reads on four eight-core
  machines; on one host with the same wait per read, 93.0% to 96.5%. The static run's logs were collected 10 s before its end, so its figure comes from its timeline.
- **A node behind 1 Mbit/s** was evicted as silent 37 times in 170 s. It rejoined every 3 to 4 s, because only a node that left as a straggler backed off.
- **Closures** (dfac245, before partitions could split) ran at 0.28 M keys per second and core on 6 machines, and 0.23 M on 12. With 24 machines, 1.2 × 10^9 keys were unfinished after 60 s. The links carried
  45 to 165 MB/s when all sent at once, and workers were 3% busy.
- **Announced leaves lost shards.** The puzzle with 1.8 × 10^9 positions held 2.4 GB per node. Under a change every 10 s, twelve leavers missed their notice, and the two leaves of half of the nodes each restarted the run.
- The statistics showed 85% of that closure's time as repeated work: a publication overwrote the time that a worker had been paused for its partitions.

### After the fixes (commit ce76bf4)

- With the copy order of handover-order.md, both puzzle runs ended exactly in their first run. Leavers still use their whole notice, and 20 of 82 were killed at its end, although they should exit at 95% of it.
  Progress nearly stops for 15 to 30 s after the largest leave. Joiners waited up to 3.6 s. In the run with a change every 10 s, the founder was evicted as silent 3 s after the start. None of these is traced.
- 6 × 10^8 keys on 12 machines did not finish within that run's limit of 60 s. It had taken 55 s at dfac245.
- The slow links caused 17 evictions instead of 37, all of the slow nodes. The efficiency did not change, since the slow node's own cores are most of the loss.
