# A restored backup resumed from another build's snapshot

**Found by** a model that tested e13a3b1.

**Symptom.** A backup was extracted over a job that a defective build had continued. The first build resumed from that build's snapshot,
with a wrong result.

**Cause.** A founder prefers snapshots that `job.json` does not list yet, and compared only their problem.

**Fix.** A snapshot of a run that `job.json` does not know must be of the recorded build. Otherwise it is passed over with a warning, and
kept.

**Rejected.** Comparing the build of every snapshot would defeat `--accept-build`.

**Cost.** None.

**Test.** `test_restored_backup_ignores_the_snapshot_of_another_build`.
