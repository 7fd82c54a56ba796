# After a suspension that could not be saved, no long task completed

**Found by** a model that tested dc1d2e01.

**Symptom.** After one SIGHUP on a full disk, six workers completed 0 tasks of 4 s in 30 s, against 48.

**Cause.** Each retry of the final snapshot stopped the workers first, about every 2 s.

**Fix.** A retry stops no worker. Once one succeeds, the workers stop, and one more snapshot saves their final checkpoints. Ending with the successful retry would lose the work since the last checkpoints (R34).

**Cost.** Such a suspension takes two snapshots.

**Test.** `WorkerStop.RetriesOfAFailingFinalSnapshotStopNoWorker`.
