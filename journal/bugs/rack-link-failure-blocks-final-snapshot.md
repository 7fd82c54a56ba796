# A broken link between two racks prevented the final snapshot

**Found by.** A model tester, on real processes in network namespaces.

**Symptom.** All seven nodes got their notice 1 s after two groups of three had lost their links. One job in five saved no snapshot.

**Cause.** The evictions removed all replicas of a shard. No shard got a learner while all members were leaving, although one member reached both sides.

**Fix.** The relay of R149 can be a leaver. See [the stalled shard](rack-link-failure-stalls-shard.md) for the attempts and the cost.

**Test.** `PartialPartition.R149AllNodesLeaveWhileTwoRacksLackTheirLink`. Without the fix, 35 of 40 seeds failed.
