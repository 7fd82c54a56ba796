# A missing restart marker went unnoticed

**Found by** a model that tested e13a3b1.

**Symptom.** A client wrote after a snapshot, the nodes were killed, and the empty marker file was lost. The next run took the write back
silently.

**Cause.** Nothing recorded that the file should exist.

**Fix.** R66: a founder creates `no-marker` before `job.json` names its run. A marker replaces that file and all lower markers before a
client is answered. So each started run has exactly one record, and a founder that finds none stops and names the run.

**Rejected.** A list in `job.json`, which would have two writers on different nodes. A second copy of the marker, which a partial transfer
can lack too.

**Cost.** One more sync for each marker, and one more write of `job.json` at the start. A lost `no-marker` stops a job that had no client,
until it is restored or `lifeline restart` is run. Runs of earlier releases have no such record.

**Test.** `test_unseen_marker_takes_back_no_write`, `RestartPointTest.R66*`.
