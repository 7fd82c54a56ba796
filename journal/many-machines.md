# Runs on many machines

docs/performance.md has the figures. This file has the path to them. About 690 core-hours were used.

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
2. Send reports up the tree, merged, so that the coordinator has no new connections. Not built. It adds up to ten hops, and needs the direct
   path as a fallback for a broken tree.
3. Let a leaver exit once it is in no replica set, without the view that removes it. Not built; saves one view.
4. A node with `--workers 0` as coordinator. Available today, but not a default.
