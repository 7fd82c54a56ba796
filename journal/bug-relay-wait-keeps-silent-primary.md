# The wait for a relay kept a silent primary

**Found by.** A model tester, on real processes in network namespaces. It was a regression of R155.

**Symptom.** The primary of a shard reached nobody, and its backups reached only one member without a vote. The primary was evicted after 6.2 s instead of 2 s, and updates waited for up to 9.3 s.

**Cause.** The backups answered a witness, so their eviction awaited a relay, and R155 extended that wait to the primary. Only a primary copies to a relay, so the wait always lasted until its deadline.

**Fix.** Nodes that must be evicted in one view (R55) await no relay if they hold all replicas of a shard whose primary answers no witness.

**Cost.** All shards on only these nodes are unavailable until a frozen holder returns, even those whose primary could have reached a relay.

**Test.** `PartialPartition.R155SilentPrimaryAwaitsNoRelay`.
