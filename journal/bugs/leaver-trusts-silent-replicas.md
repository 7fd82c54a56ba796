# A leaver exited 0 with the last reachable copy

Found by reading, and reproduced by a model that tested e13a3b1.

**Symptom.** A node left with large copies pending on links of 4 MB/s. The other two replicas of one of its shards fell silent 8.8 s
after the notice. It exited 0 at 9.5 s, and the shard was lost.

**Cause.** The early exit of R52 required a staying replica in the view, and a silent node stays in the view for a lease.

**Fix.** From 90% of its notice the leaver pings the staying replicas. It exits early only if one of each shard has answered. Otherwise it
serves until the end of the notice, and then exits 1 like any leaver with an incomplete handover.

**Limit.** If both replicas never return, and the leaver's copy does not reach another node within the notice, all three holders are gone, and the job
restarts. The leaver cannot prevent that. It no longer reports success.

**Cost.** On links with a round trip above a tenth of the notice, such a leaver exits 1 although its shards survive.

**Tests.** `LastCopy.R52LeaverReportsNoSuccessIfTheStayingReplicasAreSilent`, and its control `R52LeaverExitsEarlyIfTheStayingReplicasAnswer`.
