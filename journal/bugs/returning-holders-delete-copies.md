# Returning replicas deleted the other copies of a revived shard

**Found by.** A model that tested 5e731dd.

**Symptom.** Seven nodes held 192 MiB on links of 50 Mbit/s. The three replicas of a shard were paused for 4 s, and the first to return was killed 0.45 s later. The job restarted from its
snapshot and lost acknowledged updates, although the other two were alive.

**Cause.** The first frozen holder to return became the only replica, and the view forgot the others. They joined as learners, and deleted their complete copies.

**Fix.** A revived shard appends nothing, and keeps its frozen holders, until it has a second replica: another holder, or a promoted learner (R98). It serves on one replica only if it can get no
learner, or for the snapshot of leavers. Commit 6926726 has this fix, although its subject speaks of leavers.

**Limit.** The third holder returns as a learner, since the shard then serves again. The shard has two replicas meanwhile, as after any single eviction.

**Cost.** If only one holder returns, the shard stays unavailable for one copy longer.

**Test.** `LastCopy.R98OtherHoldersKeepTheShardIfTheFirstToReturnCrashes`, `test_first_evicted_replica_to_return_crashes_during_its_copies`
