# Leavers missed their notice under a table's load

**Found by** a table search with churn on 500 machines, which killed 85 leavers, and by a model tester on 32 nodes with 0.04 CPUs each.

**Symptom.** Leavers were still replicas at their deadline, often beside three to five staying ones.

**Causes.**

1. A shard dropped its leavers only when it had no learner, and the view that promoted a replacement often added the next learner for balance.
2. A new owner displaced the learner of a running copy, and a new primary restarted it.
3. A split gave the leaver a further shard to hand over.
4. The coordinator held shards of the pool. On 300 machines its pings took 0.9 to 2 s while tasks read the table, and it decided two views in 11 s.

**Fix.** A leaver is dropped as soon as enough replicas stay, and a shard completes one move before it starts the next (R59). In a large job the coordinator's host holds [next to no replica](../pool-shares.md).

**Cost.** The shards that are being copied when more nodes join reach those nodes one move later.

**Tests.** `PoolPlacement.R59MovesForBalanceDelayNoLeaver` and `PoolShares.CoordinatorOfALargeJobHoldsNextToNoReplicaOfAPool`.

**Further causes**, which left 24 of 56 leavers late on the nodes with 0.04 CPUs:

5. In a job of up to 64 members, callers probed all replicas of a shard after 125 ms, however slow the replies usually were. Those probes took most of the CPU time.
6. The exit at 95% of the notice took longer than the remaining half second.
7. The throttle's rate was all that such a node can do, and no request yielded to the copy of a shard's third replica.

[Each change and its gain](../overloaded-copies.md). No leaver was late in three runs with all of them.

**Tests.** `TableReads.SteadilySlowRepliesCauseNoProbesOrHedgesInASmallJob`, and the heavy `test_leavers_keep_their_notice_while_a_table_fills_on_little_cpu_time`.
