# A late write to one node's input file went unnoticed

**Found by.** A model that tested e13a3b1.

**Symptom.** A write to a node's own copy 0.1 s before the end gave 430 for 420.

**Cause.** Nodes polled twice a second, and only the reporting node checked at the end.

**Fix.** A worker checks the file before each publication, so no result that was computed after a write can count.

**Cost.** One `statx` for each mapped file and publication. The first form of the check
[stopped the workers](stalled-file-server-stops-workers.md) while the file's server stalled.

**Test.** `test_write_to_the_copy_of_a_node_fails_the_job_before_the_periodic_check`
