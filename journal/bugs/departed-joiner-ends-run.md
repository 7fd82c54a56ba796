# A joiner that had exited ended a run whose nodes were all leaving

Found by a model that tested e13a3b1.

**Symptom.** All nodes had their notice and a final snapshot. During a stall of the voters, new nodes started, got their notice and exited. The job stopped at a
restart marker in 43 of 50 trials.

**Cause.** Leavers get no new replicas, so the joiners' empty task shards were on the joiners alone. Their eviction left shards without a replica, which blocked every further snapshot.

**Fix and cost.** R57; see [the joiners that lost an empty shard](departed-joiners-lose-shard.md). The voter on which such a shard starts again may be a leaver.

**Test.** `LastCopy.R57JoinersThatExitBeforeTheirAdmissionKeepTheFinalSnapshot`.
