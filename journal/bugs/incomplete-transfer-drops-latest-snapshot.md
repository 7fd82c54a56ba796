# A node that started during a transfer dropped the latest snapshot

**Found by** a model that tested e13a3b1.

**Symptom.** The older snapshot had arrived, and the final one had not. The job resumed from the older one for good: 9,120 saved tasks
became 2,081.

**Cause.** A late snapshot looks like a damaged one, from which the job falls back by itself.

**Fix.** R67: `job.json` records the directory's inode. The fallback is automatic only in the directory in which the job last ran, and only
if the snapshot's directory exists. Otherwise the nodes exit 1 and name the file, and `lifeline restart` accepts the earlier snapshot.

**Rejected.** Refusing only missing files: `cp` leaves a truncated one. Refusing all damage: a power loss would then need a person.

**Cost.** A really damaged latest snapshot needs `lifeline restart` in a copy, and in a directory that an earlier release wrote last.

**Test.** `test_copy_waits_for_its_latest_snapshot`, `RestartPointTest.R67*`.
