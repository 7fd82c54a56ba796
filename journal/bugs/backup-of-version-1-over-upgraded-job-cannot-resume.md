# A backup of release 0.1 did not resume over the upgraded job

**Found by** a model that tested 619a17d.

**Symptom.** The upgraded job had lost its partial files, and a backup from release 0.1 was extracted over it. Every start chose the newer
snapshot and failed with "was deleted".

**Cause.** The founder checked the partial file of a snapshot only if `job.json` had a list of snapshots and the path of the solutions. That
of release 0.1 has neither.

**Fix.** With such a `job.json`, the founder takes the path from the problem, and passes over each snapshot with a digest whose lines no file
has ([the same check](backup-over-damaged-partial-file-cannot-resume.md) as for a later backup).

**Cost.** The founder that upgrades a job reads the root shard once more.

**Test.** `test_backup_of_version_1_resumes_over_an_upgraded_job_without_partial_files`.
