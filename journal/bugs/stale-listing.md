# A failed listing hid a restart marker

**Found by** a model that tested e13a3b1.

**Symptom.** `getdents` returned ESTALE while a founder chose its snapshot. The job restarted without a warning, and a client read 1 after
an acknowledged write of 2.

**Cause.** The file functions took ESTALE for absence, and returned an empty or partial listing. The same let a superseded run miss its
successor, and gave a joiner the nonce 0. A failed `open` or lock test counted a live process as dead.

**Fix.** Only ENOENT means absence. ESTALE is retried for about 2 s, since NFS also reports it for a file that was just replaced, and is
then an error that names the path. So is any error of a lock test but the lack of locks.

**Cost.** A node that starts during a long failover exits 1.

**Test.** `test_unseen_marker_takes_back_no_write`.
