# Leavers dropped their copies, and then evicted the only holders

**Found by.** A model tester, on real processes in network namespaces.

**Symptom.** Five of seven nodes got their notice while the other two could not reach two of them. Half of the jobs saved no snapshot.

**Cause.** Shards moved to the two staying nodes, which were then evicted for their links.

**Fix.** A leaver that reaches them takes a replica again before the eviction (R149). Evicting the leaving endpoint instead was rejected without a trial: one faulty staying node would get all leavers evicted. See [the stalled shard](rack-link-failure-stalls-shard.md) for the attempts and the cost.

**Test.** `PartialPartition.R149StayingNodesCannotReachTwoLeavers`. Without the fix, 14 of 40 seeds failed.
