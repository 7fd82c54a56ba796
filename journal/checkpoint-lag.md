# The checkpoints of a saturated closure

## Problem

On 200 machines, a closure with churn every 10 s had no result after 85 s ([the runs](closure-on-200-machines.md)). The first suspect was the pause of all keys during the copies of leavers (R53).
The logs showed another cause first:

- About eight machines had 50% to 65% of their CPU time stolen. The first machine was 98% busy, because its storage node owned as many partitions as its worker.
- Task shards reached 75 MB, which is more than all tasks of a node in a static run. So their checkpoints had not committed for most of the run.
- Each step of leaves rolled back 53 to 105 other nodes. A leaver had sent 365 MB of keys, and its counted tasks explain 164 MB.

A checkpoint waits for all earlier records (R42). A sender's window of 25 MB was shared by all partitions, and each primary gets 1/200 of the keys. So the fast partitions could run 5 GB ahead of the slowest one
before the workers paused. A leaver gave up its final checkpoint after 100 ms, which rolled back all that work, and its thieves' too (R39). The repeated keys slowed the search, which then met more steps with more state.

The copies themselves are cheap. A key costs 64 bytes to find and 24 to hold, and the six steps of the schedule move about 130% of the replicas that exist at the time: about 15 bytes for each key (calculated).

## Decision

| Change | Reason |
|---|---|
| The workers pause while records that no checkpoint can keep are two checkpoint intervals old. | It bounds the lag in time, whatever the link rate. A search with few keys keeps them, and so runs on beside a silent node. |
| A message takes the oldest flights of all partitions of its primary. | It took the partitions in order of id, so a backlog starved the last one. |
| A leaver with unacknowledged records leaves in two views, like one with a long task. | It has 5 s for its final checkpoint instead of 100 ms. |
| Keys pause only at both ends of an urgent copy. | The other links stay in use until the windows are full. Not measured by itself. |
| A member without workers owns no partition if its host has a working member. | The slowest host limits a closure. |

## Measurements

Processes on limited links of one host, with one or two links at 35% to 45% of the rate, and churn every 10 s. The host had a load average of 60 to 230, and no run with a slow link finished within its 70 to 90 s, with or without the
changes. So only the counts mean something. They are single runs of all changes together, and the bytes are those of the processes that exited.

| Nodes; links | Rolled-back nodes, before and after | Bytes of keys for each byte of log entries, before and after |
|---|---|---|
| 18; 45 MB/s | 6; 1 | 0.56; 0.48 |
| 15; 16 MB/s | 3; 0 | 0.80; 0.47 |

Static closures on 64 nodes with limited links were exact and evicted no node, at a load average of about 80: 500,000 keys per node in 23.1 s, and a million in 39.1 s. At a load average of 95 to 230, the first had no result in 80 s.

**Cost.** Paused workers leave a link without a queue, and checkpoints then keep more records. A static closure on 24 nodes with 6 MB/s had 43 bytes of log entries for each key. One with 10 MB/s had 36 before.

## What failed

| Attempt | Result |
|---|---|
| No pause, and checkpoints keep up to an eighth of the window, also on congested links | Log entries grew from 36 to 43 bytes for each key, and task shards did not shrink: the window itself was 5 s of traffic. |
| A study in the simulator, with padded keys and two slow links | Its workers ignore every pause, so the windows grew to 1 GB. It cannot show this fault. |

## Open

- Every node has an equal share of the keys. With two of 24 links at 35%, those two were saturated and the median link was 25% busy. That fits the tail of the static run. A slow node would have to give up its primaries,
  which needs its speed in the view. Its delivery time is a clear signal: 2 to 5 s, against 20 ms on the others.
- A staying replica sends each copy, while the leaver's link is idle.
