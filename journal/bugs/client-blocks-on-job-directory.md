# A monitor neither replied nor timed out while its mount hung

**Found by** a model that tested 4558818.

**Symptom.** After 50 ms of silence of the members, a read got no reply for as long as the mount hung.

**Cause.** The client reread the job directory on the thread of its connection.

**Fix.** Another thread reads, on a copy of the reader's state, so that it can be abandoned. The connection waits for it for 1 s, and afterwards only checks whether it has ended.

**Cost.** A thread for each such read, and one delay of 1 s for each hang.

**Test.** `test_monitor_replies_and_times_out_while_its_job_directory_hangs`.
