# One broken link got the only staying node evicted

**Found by.** A model tester, on real processes in network namespaces.

**Symptom.** Five of six nodes got their notice while one of them could not reach the sixth. In 4 of 4 jobs the leavers exited 75 with "every node has left", and the job restarted from its final snapshot.

**Cause.** The choice between the endpoints of a broken link ignored notices, and preferred to evict the node without a vote.

**Fix.** With equal evidence against both, the leaver is evicted instead of the only staying member (R154). The count of broken links still comes first, so a faulty staying node cannot get all leavers evicted.

**Cost.** The evicted leaver's tasks since its last checkpoint are repeated.

**Test.** `PartialPartition.R154OnlyStayingNodeCannotReachOneLeaver`. Without the fix, 5 of 10 seeds failed.
