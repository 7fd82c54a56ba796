# The wait for a relay kept a silent replica

**Found by.** A model tester, on real processes in network namespaces. It was a regression of R155.

**Symptom.** One replica of a shard reached nobody, and the other two reached only one member without a vote. The silent node was evicted after 6.2 s instead of 2 s, and updates waited for up to 9.3 s.

**Cause.** Two replicas answered a witness, so their eviction awaited a relay, and R155 extended that wait to the silent one. No relay was promoted, so the wait lasted until its deadline.

**Fix.** Nodes that must be evicted in one view (R55) await no relay if one of them answers no witness.

**Failed attempt.** Exempting only the silent primary of a shard that loses all replicas passed the scenario, but fixed neither case on real processes.
`R155SilentBackupAwaitsNoRelay` fails with that attempt in 4 of 4 seeds.

**Cost.** All shards on only these nodes are unavailable until a frozen holder returns, even those whose primary could have reached a relay.

**Test.** `PartialPartition.R155SilentPrimaryAwaitsNoRelay`.
