# Silent replicas of object shards

**Problem.** A shard answers only while all its replicas do. With one node of 16 paused for 1.5 s of every 3 s, the healthy ones kept 55% of their work if each task made a linearizable read, and
55% in rounds of a second. The goal is 85%. Keyed spawns kept 99.9% once each partition had its own stream, and [table reads](table-reads.md) 100%.

| Option | Verdict |
|---|---|
| A shorter lease | Each false eviction drops work. |
| Any replica reads an object without uncommitted updates, and a majority of the voters confirms the view | Not built. It needs no copy, but every stalled node would query the voters, and it helps no update and no object that changes often. |
| **Replace the replica, as joins do for task shards (R282)** | Chosen. It serves reads and updates. The view that removes the suspect promotes a complete learner, so a false suspicion costs two copies and no redundancy. |

Only a call of a task that has been pending for a sixteenth of a lease starts this. A proposal counts, although its task does not block. The limit of 32 MiB is a guess at what a node's dozen shards can copy in much less than a lease.

**Result.** The readers keep 0.79 and 0.86 of their work, against 0.64 on the same host without R282. These are single runs at a load average above 200, and a third gave 1.04 while that load was changing. In the simulator a call waits for
under 0.7 s, or under 1.6 s if the silent node coordinates, since its successor takes over only after 3/8 of a lease.

**Not done.** A round still waits for a silent node, and keeps 0.56, since its task shard and its reply to the waves are needed. Taking both over needs a member that is outside the tree and the placement, which is most of an eviction.

The test of frequent pauses stays an expected failure. Its nodes are stopped for 13.9% of the granted time, so [no runtime reaches 85%](bugs/efficiency-with-pauses.md) in it while it loses 4.5% without pauses.
