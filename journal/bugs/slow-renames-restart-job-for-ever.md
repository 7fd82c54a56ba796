# Slow renames made the nodes replace each other's runs for ever

**Found by** a model that tested e13a3b1.

**Symptom.** With 6 s for each rename, four nodes founded a new run every 5 s, and saved no snapshot.

**Cause.** A waiting node gave a founder up after a fixed 5 s, beside the start timeout that doubles.

**Fix.** Only the start timeout applies to a starting run. The observer's own write test (R64) is as slow as the founder's writes, and
counts for at most 1.25 s.

**Cost.** None beyond R64.

**Test.** `test_job_resumes_although_each_rename_outlasts_the_timeouts`.
