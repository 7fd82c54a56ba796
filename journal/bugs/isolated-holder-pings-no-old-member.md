# An isolated holder never learned of its eviction

Found by the simulator's check for avoidable losses, with `random --overlaps --seed 52002793` at commit 5e731dd.

**Symptom.** With one replica, two isolated nodes were evicted with their shards. Their neighbors and voters then left, and the run suspended without a final snapshot.

**Cause.** A node without a quorum pings the contacts of the job directory, but skipped those that its old view had. All remaining members were in that view.

**Fix.** It pings every contact.

**Test.** None that is known to fail without the fix. `IsolatedHolders.LearnOfTheirEvictionFromMembersThatAreNoNeighbors` runs that seed, whose events later changes have shifted. Two directed scenarios
passed without the fix too: the holder still reached a remaining member.
