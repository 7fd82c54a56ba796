# A job that had shrunk did not resume on its own nodes

**Found by** a model that tested e13a3b1.

**Symptom.** Eight nodes saved a snapshot, five left, and three ran on until they were killed. The same three then waited for ever for more
memory.

**Cause.** Only the memory of the members at the snapshot counted as proven.

**Fix.** The contact file records the members' memory while they hold every shard, and the founder uses the lower figures.

**Rejected.** A snapshot after each leave: it leaves a window, and costs most under churn.

**Cost.** Two fields in `contacts.json`. If the state has shrunk too, the restore can run out of memory, and then fails with `out_of_memory`
instead of waiting.

**Test.** `test_job_that_has_shrunk_since_its_snapshot_resumes_on_its_last_node`.
