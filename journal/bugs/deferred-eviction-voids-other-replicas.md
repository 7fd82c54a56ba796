# A deferred eviction voided the other replicas of a shard

**Found by.** A model tester, on real processes in network namespaces. It was a regression of R149 and R150.

**Symptom.** All three replicas of a shard were cut off, and the link of one of them to a member without a vote failed last. That replica crashed, and the run ended with `shard_lost`, although the other two were alive.

**Cause.** Only the eviction of the replica that still answered was deferred. The other two were evicted in an earlier view, so they did not become frozen holders (R55).

**Fix.** A deferral extends to all nodes that share the last replicas of a shard with the deferred one. A suspect that answers only witnesses no longer ends the wait of R55 (R155).

**Cost.** The other shards of these nodes stall for up to three more leases, unless one of them is silent ([later fix](relay-wait-keeps-silent-primary.md)). If the primary reaches nobody, a backup that reaches a relay no longer succeeds it, and the shard waits for the return of a holder.

**Test.** `PartialPartition.R155ReplicasStayValidWhileOneAwaitsARelay`. Without the fix, 10 of 10 seeds failed.
