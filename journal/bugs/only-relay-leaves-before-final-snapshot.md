# The only possible relay left before the final snapshot

**Found by.** A model tester, on real processes in network namespaces.

**Symptom.** Three of eight nodes could not send to four others, and all got their notice 1 s later. No final snapshot was saved, and the job needed `lifeline restart`.

**Cause.** The three could not report their notices, so they seemed to stay. The eighth node, which reached both groups, handed its shards to them and exited. They were then evicted with the last replicas.

**Fix.** Leavers remain members while no staying member and no replica of some shard answers (R160), so R149 finds a relay. With 16 MiB on links of 400 Mbit/s, 3 of 3 jobs failed before and none of 3 after.
Beside a staying member that answers, the rule does not apply: a late relay could then take the last copy of a shard with it.

**Cost.** Those leavers exit later, at most at three quarters of their notice.

**Still open.** With 48 MiB on links of 200 Mbit/s, as in the first reproduction, R160 saved none of 3 jobs, and none of 3 together with the notice in the join request (R152). The three were evicted before the relay had all copies, and returned behind the same links.

**Tests.** `PartialPartition.R160LeaverWithoutReplicasRemainsAsARelay`, and the expected failure `AllNodesLeaveBesideARelayOnSlowLinks`.
