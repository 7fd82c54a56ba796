# Snapshots piled up while `job.json` could not be written

**Found by** a model that tested e13a3b1.

**Symptom.** The rename onto `job.json` failed for 10 s, and 13 complete snapshots remained.

**Cause.** The error skipped the deletion, and each attempt added a snapshot with a manifest.

**Fix.** After that error, the snapshots are deleted that are neither listed nor among the two latest.

**Cost.** Up to four snapshots remain meanwhile.

**Test.** `test_snapshots_do_not_accumulate_while_the_description_cannot_be_written`.
