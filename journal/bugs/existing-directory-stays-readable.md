# A directory that the user had made stayed readable by all

**Found by** a model that tested 4558818.

**Symptom.** Another user read the result, the problem and the snapshots.

**Cause.** Only write permissions were removed from an existing directory.

**Fix.** A new job removes all permissions of the group and of others. A resumed one keeps those of the group if others have none, which is
what `lifeline share` leaves. A sticky directory, or one with files of other users, keeps its mode, and [gets private entries](sticky-directory-stays-readable.md):
as root, the job would otherwise lock everybody out of `/tmp`.

**Cost.** Whoever relied on the mode must run `lifeline share`.

**Test.** `test_new_job_makes_an_existing_directory_private` and the three tests after it.
