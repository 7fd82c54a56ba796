# Evicted leavers returned as staying members, which voided the final snapshot

**Found by.** A model tester, on real processes in network namespaces.

**Symptom.** All five nodes got their notice beside a replacement that could not reach three of them. A final snapshot was saved, but 2 of 4 jobs then answered clients, lost a shard and needed `lifeline restart`.

**Cause.** The replacement became the only voter and evicted the three. They joined again as frozen holders, without `is_leaving`, and their leave reports did not reach it. So the run no longer seemed to depend on leavers (R79).

**Fix.** Every member remembers which frozen holders had a notice, and the coordinator admits them as leavers (R152). A notice in the join request was not tried, since it changes the messages and the view.

**Limit.** That missed a notice after the eviction, so [a later fix](notice-after-eviction-is-missed.md) put the notice into the join request instead.

**Test.** `PartialPartition.R152EvictedLeaversReturnAsLeavers`. Without the fix, 10 of 10 seeds failed. The original case passed in 8 of 8 jobs with R149 to R151 alone.
