# Discarded work returned with the loss of job.json

**Found by** a model that tested 4558818.

**Symptom.** After `restart --from-root`, the remedy for a lost job.json resumed the snapshot of a faulty build, and exited 0 with 276748
for 1024.

**Cause.** Only job.json recorded the discard.

**Fix.** The command also leaves the marker `from-root` in its run. The restart approval could not serve: it is carried forward to later
runs, which would have discarded their snapshots too.

**Cost.** None.

**Test.** `test_discarded_snapshot_does_not_return_with_the_loss_of_the_job_description`.
