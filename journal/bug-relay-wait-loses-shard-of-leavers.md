# The wait for a relay outlasted the notice of a shard's backups

**Found by.** A model tester, on real processes in network namespaces. It was a regression of R155.

**Symptom.** All three replicas of a shard got a notice of 6 s. The primary fell silent, and the backups lost their links to four of the other seven nodes. All three exited at their deadline, and the run ended with `shard_lost`.

**Cause.** R155 deferred all three evictions for a copy that the silent primary could not make, so the backups could not hand the shard over within their notice.

**Fix and cost.** Those of [the silent primary](bug-relay-wait-keeps-silent-primary.md): one view evicts all three without that wait, and the backups return as frozen holders.

**Test.** `PartialPartition.R155SilentPrimaryAwaitsNoRelay` covers the shared cause, without notices.
