# A start during the transfer of a partial solution file failed the job

**Found by** a model that fixed [the start before that transfer](early-start-forgets-moved-partial-file.md).

**Symptom.** The job failed with "was changed", and needed `lifeline restart` after the transfer.

**Cause.** The founder of a moved job checked only that the file existed. It also took a transfer to the same path for no move.

**Fix.** It compares the file's lines with the snapshot's checksum, and the directory's inode number with the recorded one. It exits 1 and stores no failure.
The first fix compared only the size, so a transfer that allocates the whole file first still failed the job.

**Cost.** The founder of a moved job reads the root shard and the saved lines once more.

**Test.** `test_start_during_the_transfer_of_the_partial_file_can_be_repeated`.
