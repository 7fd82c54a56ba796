# A shard answered no request while two racks lacked their link

**Found by.** A model tester, on real processes in network namespaces.

**Symptom.** Three nodes could not reach three others, and a seventh reached all. In one job of ten, requests waited until the repair.

**Cause.** The evictions removed one side, and with it all replicas of a shard. The last holder returned, got learners that it could not reach, and was evicted again. Each return restarted the recovery timeout.

**Fix.** Such a shard gets a replica on a member without a known broken link, and the eviction of its last replicas waits for that copy (R149).

**Attempts.** R149 alone left 8 of 40 seeds with nine nodes stalled. The member that reached both sides was no voter, so the holder's request for the promotion reached no voter. Probes by members without a vote (R150) did not suffice. With promotions through the learner (R151), all 40 pass.

**Cost.** An eviction of a shard's last replicas can take two leases longer, and operations that need those nodes wait meanwhile. Copies to relays ignore failure domains and the order of large copies. Two coordinators behind a broken link can add and remove a relay in alternate views, until both know the same links or one is evicted. [Slow copies](slow-copy-to-relay-is-cancelled.md) remain open.

**Test.** `PartialPartition.R149ShardsServeWhileTwoRacksLackTheirLink` and `R150R151ShardsServeWhileMostVotersCannotReachTheirReplicas`. Without the fix, 27 and 36 of 40 seeds failed. The random simulation draws no such partition.
