# A process that had left was admitted again

**Found by** the event logs of a table search with churn on 500 machines.

**Symptom.** Twelve processes that had joined, left and exited became members again under new ids, and were then evicted. Each counted as a crash, and delayed the shards that had it as a replica.

**Cause.** A joiner repeats its request, and each member on the way to the coordinator repeats it too. A copy was dropped only while its process was a member. The logs fit a copy that arrived 11 s late, but do not show its path.

**Fix.** A request names the id that its process had before. Every member remembers for 30 leases which requests admitted the processes that have since announced a leave, and the coordinator ignores those (R61).
A straggler or an evicted replica that joins again names a later id, so it is admitted. A late request of a process that has crashed still admits it, like that of any joiner that crashes.

**Cost.** Four bytes for each member in a view, and 24 bytes on each member for each recent leaver.

**Test.** `ConstantChurn.R61DelayedJoinRequestAdmitsNoProcessThatHasLeft`.
