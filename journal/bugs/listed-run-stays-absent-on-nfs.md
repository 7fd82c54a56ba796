# A node waited for ever for a run whose directory it could list but not enter

**Found by** the succession simulator, seed 17100815 with `--seed-members`, on its model of NFS. Not seen on a real server.

**Symptom.** No node founded the next run after the founder of run 3 had died.

**Cause.** One machine had cached the absence of `run-3`, and two machines had given the job directory the same change time. The write test of R64 then always failed, so the run's silence never counted.

**Fix.** A write test that does not find the run syncs the job directory, which advances its change time.

**Cost.** One lookup for each write test.

**Test.** `Succession.NodeThatCachesTheAbsenceOfAListedRunFoundsTheNext`. It shows the bug only while the sequence of file calls stays the same.
