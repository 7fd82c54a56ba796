# A copy of a transferred job directory took the original's partial file

**Found by** a model that tested 619a17d.

**Symptom.** A project was moved to another file system, and its job directory was copied before the next run. The copy renamed the partial
solution file and finished. Once the user had renamed the copy's solution file, the original failed with "was deleted".

**Cause.** A copy left the files of earlier runs alone only if the output directory had its recorded inode. After a transfer it has another,
so every job directory beside it took itself for the owner.

**Fix.** A job directory is also a copy if another one has the recorded position relative to the solution file, and would resume from the
same path. The position only ever removes ownership, so the limits of R68 on a transferred file still hold.

**Cost.** Such a copy needs space for the saved lines once more, as it does without a transfer.

**Second fix.** If the original is renamed too, or is of release 0.1, nothing tells the two directories apart. A founder then looks in the
parent directory for a job directory with the same start time and recorded fingerprint, and leaves the file to it. The last one to run owns the file.
A first attempt looked only if the job directory's inode number had changed, and failed when the copy reused the number of the deleted source.

**Open.** A copy in another parent directory is not found. The first to run continues in the file, and the other finds its lines by their digest
in that job's partial or finished file. `test_renamed_original_resumes_after_a_copy_in_another_parent_directory` is expected to fail.

**Tests.** `test_copy_of_a_transferred_job_directory_leaves_the_partial_file_of_the_original` and
`test_original_resumes_after_a_copy_of_its_transferred_job_directory`.
