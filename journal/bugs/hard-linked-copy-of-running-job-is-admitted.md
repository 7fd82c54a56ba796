# A node on a hard-linked copy joined the running job

**Found by** a model that tested e13a3b1.

**Symptom.** After `cp -al`, a node on the copy was admitted, and every later snapshot failed.

**Cause.** The run's lock is on an inode, which the copy shares.

**Fix.** A lock proves the directory only if its file has one link. Otherwise a node waits for a refresh of the contact file.

**Cost.** While such a copy of the current run exists, a join takes up to 1.3 s longer.

**Test.** `test_copy_of_a_running_job_reaches_no_member`.
