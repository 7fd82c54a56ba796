# A copy of a transferred job directory took the original's partial file

**Found by** a model that tested 619a17d.

**Symptom.** A project was moved to another file system, and its job directory was copied before the next run. The copy renamed the partial
solution file and finished. Once the user had renamed the copy's solution file, the original failed with "was deleted".

**Cause.** A copy left the files of earlier runs alone only if the output directory had its recorded inode. After a transfer it has another,
so every job directory beside it took itself for the owner.

**Fix.** A job directory is also a copy if another one has the recorded position relative to the solution file, and would resume from the
same path. The position only ever removes ownership, so the limits of R68 on a transferred file still hold.

**Cost.** Such a copy needs space for the saved lines once more, as it does without a transfer.

**Open.** If the original is renamed too, or is of release 0.1, nothing tells the two directories apart. The first to run continues in the
file, and the other finds its lines by their digest in that job's partial or finished file.
`test_original_resumes_after_a_copy_of_its_transferred_job_directory` shows that, and is expected to fail.

**Failed attempt.** A founder looked in the parent directory for a job directory with the same start time and fingerprint, and left the file
to it. A model as tester found two regressions. The scan blocked on an unrelated entry on a stalled file system. And a job that had once seen a
sibling never adopted the file, so it failed with `ENOSPC` even after that sibling was deleted. The scan also missed copies in other directories.
It was removed, since the open bug deletes no saved line.

**Test.** `test_copy_of_a_transferred_job_directory_leaves_the_partial_file_of_the_original`.
