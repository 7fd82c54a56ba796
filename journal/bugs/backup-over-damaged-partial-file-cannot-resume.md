# A backup did not resume over a damaged partial file

**Found by** a model that tested 619a17d.

**Symptom.** A block of the newer partial solution file was zeroed, and a backup was extracted over the job. Every start failed with "was
changed", although the backup's snapshot and partial file were intact.

**Cause.** The founder judged the newer snapshot by the name and the size of its partial file. The digest is in the root shard, so only the
takeover compared it, and that follows the choice of the snapshot.

**Fix.** For a snapshot that `job.json` does not list, the founder reads the layout from the root shard, and searches the files that a
takeover would read. If the job has partial files and none has the lines, it passes over the snapshot, which stays on the disk.

**Cost.** One more read of the root shard and the saved lines, after a backup was extracted or a run ended between the writes of a manifest
and of the list.

**Second fix.** The founder took the two files of an interrupted move (`rest-M` and `target`) for intact. It now computes their digest too, and a
takeover passes over a `rest-M` that is too short.

**Tests.** `test_backup_that_is_restored_over_a_damaged_partial_file_resumes` and `test_backup_resumes_over_a_damaged_interrupted_takeover`.
