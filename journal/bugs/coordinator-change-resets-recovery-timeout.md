# Each change of the coordinator restarted the recovery timeout

Found by a model that tested e13a3b1.

**Symptom.** All replicas of a shard fell silent, and the coordinator left every 20 s. The job did not restart within 90 s.

**Cause.** Only the active coordinator recorded since when a shard was unavailable.

**Fix.** Every member records that with each view. A coordinator that has just taken over, or has stalled, still gives the frozen holders a lease to join. The stall was
a second bug: after a long pause of the whole job, the coordinator declared the shard lost in its first poll, although the holders had resumed with it.

**Limit.** A member counts from its own admission, so the timeout starts again if every voter is replaced by a later joiner.

**Cost.** One pass over the shards in each view, on every member.

**Tests.** `LastCopy.RecoveryTimeoutRunsThroughChangesOfTheCoordinator` and `LastCopy.PauseOfTheWholeJobLeavesFrozenHoldersTimeToReturn`.
