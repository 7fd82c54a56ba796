# A backup of release 0.1 resumed from another build's snapshot

**Found by** a model, by reading.

**Symptom.** The backup was extracted over a job that another build had continued. After `restart --accept-build`, the job loaded that
build's snapshot.

**Cause.** [The check](restored-backup-resumes-from-other-build.md) applied only to a `job.json` with a list of snapshots, since a
description that replaces a lost one must accept any build.

**Fix.** It also applies to a `job.json` of release 0.1. That release's own snapshots name no build, so they pass.

**Cost.** None.

**Test.** `test_backup_of_version_1_ignores_the_snapshot_of_another_build`.
