# Letting a pool grow, and placing it evenly

## The problem

A job had 64 object shards, so at most 64 primaries and 192 replicas, whatever its size. Placement counted replicas of all kinds together, and moved one only from a node with twice the mean:
eight nodes held 114 to 928 MB. Key partitions need the same growth.

## Options

| Option | Problem |
|---|---|
| 1,024 or 4,096 fixed shards | Four nodes would poll thousands of replicas, every batch would be 16 to 64 times smaller, and every flush would send as many more payloads. |
| Many partitions that share a log | Moving one between logs is a second transfer protocol beside the learners. |
| An empty child that gets its half through a channel | Five copies of the data, and the range is unavailable meanwhile. |
| A view adds the child, then the parent's log splits | A replica that drops out of the parent before that entry never gets the child's state. |
| The parent's log seals, then a view adds the child. Chosen. | The shard accepts no request for one commit and one view. |

Only the last was built. Nothing moves in a split: each replica clones the page pointers of the sealed state and keeps the upper half (R48), and ordinary placement moves the child later. The range is the leading bits of `id_high`,
by which the pages are indexed already. Doubling the modulus of `id_low` would have rehashed every object. The parent keeps its whole state until a `narrowing` entry, because a snapshot that began before the view
does not list the child. A manifest stores only each shard's parent, from which the ranges follow.

## Traffic in transit

Deferred updates for the child's half may be in a sender's outbox for the parent. Forwarding them would give object shards outboxes, which termination would have to inspect. Draining all outboxes first needs a wave, and
stops all flushes. Instead the child inherits the parent's received counts, the sender copies its outbox and its count when it sees the child, and each half ignores the other's updates (R49).

A request names the depth for which it was routed, and a shard refuses a whole batch of another depth, after it has looked for a stored reply. The sender keeps the calls for the old range in one queue until its batches are answered,
so a client's calls stay in order. A call for all shards starts again.

The scenarios fail on all three seeds without the fork, without the one queue, and without the new start (simulated).

## When to split

Up to four shards for each member, since with fewer one replica more exceeds 1.25 times the mean. An object shard splits only from 2 MiB, or 2 MiB of requests each second: on 2,000 nodes, 8,192 shards of 20,000 small
accumulators would make every flush reach every node. The thresholds are reasoned, not tuned. Shards never merge, so a job that shrinks from 400 nodes to 4 keeps 2,048.

## Placement

Each kind of shard has its own ranking. A pool replica weighs its bytes, and an owner its request rate, each plus a small share of the hash range so that an empty pool is even too. A node above 9/8 of the mean gives up a replica if
that lowers the higher load of the two by half its weight. The rest up to 1.25 is left for the error of the sizes, which are reported after a growth of an eighth. Pool replicas had to leave the count of the task shards: with both rules, a node with one huge
shard would receive small ones by count, and return them by weight.

A pool shard still prefers the backups of its owner's task shard, but only while they have room. A split pool therefore has up to five times as many distinct replica sets, and as much more risk that many simultaneous crashes lose one (calculated).

### Moves that never ended

The first version chose the surplus replica after a promotion by the loads at that time, as task shards do. It passed 900 random seeds, and a planner test without racks. With racks it looped for ever:

1. The most loaded replica was the only one of its rack, so the new one was dropped in its place.
2. A replacement was checked against the other two replicas, although those shared a rack only because of the one that it replaced.

Repairing both left a third loop, which a random test of the planner with racks, sizes and memory limits found in its sixth trial. I did not trace it. Deriving the decision twice was the fault, so the view now records it: the backup that a learner replaces is listed
first. 3,000 trials then settled.

### Results

| Setting | Most loaded node against the mean |
|---|---|
| 400 MB on real processes, as 8, 12, 9, 24, 40 and 30 nodes, with 64 to 256 shards; by the estimates in the view, before the repair above | 1.04, 1.10, 1.12, 1.12, 1.12, 1.11 |
| The planner alone, 4 to 400 nodes, 64 to 2,048 shards: bytes; primaries | At most 1.125; 1.18 |
