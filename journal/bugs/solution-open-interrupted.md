# One interrupted `open` failed the job

**Found by** a model that tested e13a3b1.

**Symptom.** `open` of the partial solution file returned EINTR, as FUSE and Lustre may, and the job failed.

**Cause.** Reads and writes of ranges repeated their calls, and `open` did not.

**Fix.** `open`, `read_file`, listings and tests for existence repeat theirs too.

**Cost.** None.

**Test.** `NetworkFile.InterruptedOrStaleOpenIsRepeated`.
