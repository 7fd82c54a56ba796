# The copy of an upgraded job missed its partial file

**Found by** a model that tested e13a3b1.

**Symptom.** An upgraded job was killed before its first new snapshot, and its directory was copied. It failed with "part-ID-1 was deleted",
although `part-ID-2` had its lines.

**Cause.** A copy looked at later partial files only with a digest, which format version 1 lacks.

**Fix.** It first looks at the files of its own later runs, whose names prove their origin.

**Cost.** None.

**Test.** `test_copy_of_an_upgraded_job_without_a_new_snapshot_finds_its_lines`.
