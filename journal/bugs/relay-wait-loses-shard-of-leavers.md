# The wait for a relay outlasted the notice of a shard's replicas

**Found by.** A model tester, on real processes in network namespaces. It was a regression of R155.

**Symptom.** All three replicas of a shard got a notice of 6 s. One fell silent, and the other two lost their links to four of the other seven nodes. All three exited at their deadline, and the run ended with `shard_lost`.

**Cause.** R155 deferred all three evictions for a relay that was never promoted, so the reachable replicas could not hand the shard over within their notice.

**Fix and cost.** Those of [the silent replica](relay-wait-keeps-silent-primary.md): one view evicts all three without that wait, and the reachable ones return as frozen holders.

**Test.** `PartialPartition.R155SilentPrimaryAwaitsNoRelay` covers the shared cause, without notices.
