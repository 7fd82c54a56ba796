# Copies on nodes without spare CPU time

**Problem.** Two cases lost a run by announced leaves alone: churn while a table fills on 32 nodes with 0.04 CPUs each, and a table search that [starts on one node](bugs/joiners-flood-the-first-nodes.md) of 300 machines.
A profile of the first was flat, and all quotas were used up. Copying and encrypting took 7% of the time. A node sent 10,600 object requests for about 1,900 batches: most were probes.

## Churn on 32 nodes

Each row adds to the one above. The host's load average was 20 to 130, and each figure is one run.

| Change | Late leavers | Restarts | Remark |
|---|---|---|---|
| None | 29, 30 and 23 of 56; 11 and 13 of 28 | 1 of 5 runs | Most late ones had decided to exit at 95% of the notice, and the exit took 0.4 to 0.6 s. |
| Probes and hedged reads wait for four mean reply times, as they already did above 64 members | 1 of 28 | 0 | A node sent 2,500 object requests instead of 10,600. |
| The exit at 85%, and 8 MiB of priority copies at once | 26 of 56 | 2 | The pool began on three nodes by chance. They needed over 30 s for copies of 150 KB. |
| A caller has batches at few shards of such a node (R62) | 4 of 56 | 0 | The table grew to 800 MB instead of 520 MB. |
| The throttle's rate falls with time; the learners of small shards spread; the exit at 85% only under load | 0, 12, 0 and 0 of 56 | 1 of 4 runs | Over 100 shards stayed at two replicas after each early exit, while the table grew. |
| Requests also yield to the copies of a shard that lacks a replica | 0 of 56, three times | 0 | Three runs cannot exclude a restart as rare as in the row above. |

**Wrong guess: the copies lack priority.** The home did throttle its requests. But a throttled shard is a stalled one, and each caller then probed its three replicas, so the throttle freed no CPU time.
Its fixed rate of 0.4 MB/s was also as much as such a node can do. It now falls to a sixteenth within 8 s, so the short handovers of fast nodes are unchanged.

**The exit.** A fixed 85% would give up a replica a second earlier on every job. The margin is now 64 round trips, between 5% and 15% of the notice.

**Groups of shards.** Splits keep the replica set, so three leavers can hold a tenth of the table alone. A table that grows beyond what they can send within a notice still loses a shard.

## The senders of priority copies

In `HandoverOrder.WritesOnLinksOf4MegabytesPerSecondLoseNoShard`, four leavers had seven shards of 8 MB without a staying replica. Three copies had started with the first leaver's notice, 0.7 s before the others were decided,
and kept their senders. So the first leaver sent nothing, and the other three needed three rounds. A plan with a new leaver may now restart a copy on a less busy replica, if its sender has as much again to copy.
The last shard is then safe after 9.0 s (**simulated**), and was lost before. Restarting only the copies of the previous view changed nothing, since these were three views old.

## One founder and 80 joiners

Each node has 0.03 CPUs and four workers, and the founder gets its notice when all have joined.

| Change | Outcome |
|---|---|
| Only the longer wait for probes | The founder completed no copy. The job restarted, the next founder was evicted twice, and there was no result after 70 s. |
| R62 | No restart, and the result after 70 s. The first two joiners became the primaries of all shards, and were evicted. |
| Also spread learners, the falling throttle, and no pages or hedged reads from a sole replica | No restart and no eviction. Every shard had three staying replicas 11 s after the notice. There was no result after 70 s, at a load average of 125. |

The founder missed its notice in all three. At this quota, its polls alone take a large part of its time.

| Option for the callers, by reasoning | Verdict |
|---|---|
| A window for each primary that follows the latency | It starts too late for the first burst, shrinks on long links, and lets one stalled shard block the others. |
| A limit while the view shows an urgent copy | It misses a pool on three nodes, which has all its replicas. |
| **At most twice the mean number of shards per member** | Chosen. It follows from the view, and never applies to a balanced pool. |
