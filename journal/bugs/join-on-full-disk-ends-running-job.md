# A node that started on a full disk ended the healthy run

**Found by** a model that tested e13a3b1.

**Symptom.** The job directory was full, and the members in `contacts.json` had left. One more node claimed run 2, all nodes exited 1, and
the job went from 22,559 tasks back to 4,261.

**Cause.** An unchanged contact file counted as silence of the run, although nobody could have changed it. `mkdir` needs no block, so the
claim succeeded.

**Fix.** R64: once the run has been silent for a second, the observer writes and renames a file of its own, once for each further second. A
failure resets the silence, and a write that blocks counts as the observer's stall. The node joins when the members can write again, or
exits 1 after the join timeout and names the error. `lifeline restart` makes the same test.

**Rejected.** The run's lock as a sign of life: paused members, other waiting nodes and dead NFS clients hold it too, and some mounts have
none. One test just before the claim: it passes in the second after space is freed, before the members have refreshed the file.

**Cost.** One small write per second from each node that waits for a silent run. While the disk is full and all 16 contacts have left, a
node joins only if [the file can be overwritten](no-join-on-full-disk.md).

**Test.** `test_node_that_starts_on_a_full_disk_leaves_the_run_alone`, `RunLiveness.R64SilenceCountsOnlyWhileTheDirectoryIsWritable`.
