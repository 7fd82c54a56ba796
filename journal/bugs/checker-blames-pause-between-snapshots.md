# The client checker did not allow for the pause between slow snapshots

**Found by.** The simulator, in seed 46008051 of `--kills --keys --tables` at d69609d1.

**Symptom.** `client liveness` failed 30 s after a snapshot that had taken 38 s.

**Cause.** Snapshots run for at most half of the time, so the next one began 38 s later, and a reply that needs it waited. The checker allowed 30 s of idle disks, so it was wrong.

**Fix.** A call may also wait until 10 s after the end of that pause. Nothing changes after a snapshot of up to 20 s, and the limits on the number of snapshots in one wait still apply.

**Test.** That seed, and `ClientWaits.PauseOfOver30SecondsBetweenSlowSnapshotsPassesTheChecker`. `Mutations.UnansweredClientAfterThePauseOfASlowSnapshotIsCaught` tests the new deadline.
