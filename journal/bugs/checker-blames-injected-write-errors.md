# The client checker counted snapshots that the model disk had failed

**Found by.** The simulator, in seeds 7100212 and 7100247 of `--kills`. The second also fails in release 0.4.0.

**Symptom.** `client liveness` failed after about 45 s.

**Cause.** The model disk failed 5% of the writes, and one failed write fails a snapshot. In seed 7100212, 2 of 31 attempts succeeded. The protocol retried each time,
but the checker allowed a client to wait for only 12 attempts, whatever had failed them. So it was wrong.

**Fix.** An attempt does not count if it fails by a random error that the disk injected into that very snapshot. The error names the snapshot, so one that the protocol repeats later counts.
So do a disk that fails every write, every other cause, and all attempts of a final snapshot.

**Cost.** On such a disk, a lost reply is reported only after 12 snapshots have succeeded, or have failed for another cause.

**Test.** `ClientWaits.TransientWriteErrorsInManySnapshotsPassTheChecker`. `Mutations.UnansweredClientBesideTransientWriteErrorsIsCaught` shows that a lost reply is still found on such a disk.
