# The client checker did not allow for a slow final snapshot

**Found by.** The simulator, in seed 93000756 at e21c171.

**Symptom.** `client liveness` failed during a suspension.

**Cause.** The final snapshot took longer on a slow disk than the checker lets a client wait. R20 holds clients until it is saved, so the checker was wrong.

**Fix.** The deadline counts from the last disk operation during a final snapshot, like those of `liveness`. A snapshot that hangs with idle disks still fails it.
Only two final snapshots that begin during one wait count, so endless repetitions fail it too.

**Test.** That seed, which passes with the fix, and `Mutations.EndlessRepetitionOfTheFinalSnapshotIsCaught`.
