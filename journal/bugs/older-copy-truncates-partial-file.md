# An older copy truncated the original's partial file

**Found by** a model that tested e13a3b1.

**Symptom.** A job and an older backup of its directory were transferred together. The backup renamed and truncated the partial file, and
the original then failed.

**Cause.** After a transfer every inode differs, so each directory took itself for the owner.

**Fix.** R68: files that came with a transfer are never shortened or deleted. A run continues in one only if it has no byte beyond the
snapshot's, and otherwise copies its lines. A directory with the same or an earlier snapshot finds its lines by their digest, under any
name.

**Rejected.** Ownership by the position of the job directory relative to the file: a backup that is renamed to the original's name would get
it.

**Cost.** A job that was killed and then transferred copies its saved lines once, and leaves the old partial file for the user to delete.

**Test.** `test_backup_and_original_both_finish_after_a_transfer`.

**Open.** That copy needs space beside the old file, or the job fails with `ENOSPC` and deletes nothing. Splitting off the further lines would
need no space, but a newer directory would then have to join two files, of which one is being written. That was not built.
`test_killed_job_resumes_on_a_file_system_with_space_for_one_solution_file` is an expected failure.
