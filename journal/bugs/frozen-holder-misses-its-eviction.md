# A frozen holder took the leave of its voters for a lost quorum

Found by the simulator's check for avoidable losses, in 1 of 12,000 seeds with overlapping faults.

**Symptom.** A node with a shard's last copy was cut off and evicted. As its outage ended, the voters that it knew left in order. It exited with `quorum_lost`, and the run lost the shard.

**Cause.** Its quorum had long been overdue, so the exits ended its run at once. It had no time to ping the contacts in the job directory, which would have told it of its eviction.

**Fix.** The exits count only a lease and a heartbeat after they have reached half of the voters.

**Cost.** None after a crash of the majority, since the quorum becomes overdue later than that. A crash during an outage delays the restart by up to that time.

**Test.** `LastCopy.R56FrozenHolderReturnsAfterAllItsVotersHaveLeft`.
