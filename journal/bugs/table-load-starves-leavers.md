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

**Still open.** On 300 machines, 1 of 373 leavers was killed. `test_leavers_keep_their_notice_while_a_table_fills_on_little_cpu_time` remains an expected failure: 3 of 56 leavers were late. The tester's case with 0.04 CPUs for each node
still had 24 late leavers of 56 and a restart, at a load average of 130. Only one of 42 delayed leavers had three staying replicas for all its shards; the others waited for copies of 1 to 2.5 MB.

| Further change, one run each at a load average of 215 | Late leavers of 56 | Restarts |
|---|---|---|
| The probes for the exit at 95% of the notice start at 80% instead of 90% | 27 | 1 |
| Also, requests yield to a leaver's third copies | 18 | 2, and the coordinator was evicted |

The host's load makes these inconclusive, so neither was adopted.
