# A moved job directory missed the lines of an interrupted takeover

**Found by** a model that tested 619a17d.

**Symptom.** A full disk interrupted a restart that was moving the saved lines away from a killed writer (R26). The job directory was then
moved to another file system. Every start failed with "was deleted", although the hidden files `rest-M` and `target` had all lines.

**Cause.** A job directory with a new inode counts as a copy, and owns no file of an earlier run. The search for lines in another
directory's files considered only files that have all of them.

**Fix.** That search ends with the pairs of `rest-M` and `target`. It joins a pair into a new file, which it installs only if the digest
matches the snapshot's. It only reads the pair, since the original may exist. With a digest it also considers the `staged`, `rest-M` and
`target` files of runs that the original founded after the copy was made.

**Rejected.** Completing the move: it truncates a file that may be another job's, and keeps only the ranges of this job's snapshot.

**Cost.** As for any copy, the job needs space for the saved lines once more, and the old files stay for the user to delete.

**Test.** `SolutionFile.CopyOfTheJobReadsTheInterruptedMoveOfTheOriginalAndLeavesIt`.
