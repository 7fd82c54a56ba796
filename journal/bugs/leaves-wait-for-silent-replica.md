# With a lease above the notice, leavers waited for a silent replica until they were killed

Found by a model that tested e13a3b1.

**Symptom.** With `--lease-ms 15000`, one host failed silently and the two other replicas of one of its shards got their notice. They exited 1, and
the job restarted, with a few kilobytes of state.

**Cause.** A handover needs every replica, or its eviction, and the eviction came after the notice.

**Fix (R58).** A leaver that is still a member after a fifth of its notice sends a shorter lease with its pings: a third of the notice, and at least the
default of 2 s. Its neighbors and the voters time failure detection by that lease until those pings end. The recovery timeout, the quorum's age
and the detection of stragglers keep the job's lease.

**Rejected.** Replacing the silent replica without an eviction, as a join does: that cannot replace the primary of a task shard, a silent coordinator, or a
node that a final snapshot waits for. Refusing such a lease: the notice is a setting of each node, and a long lease is right for a job that is never reclaimed.

**Cost.** While a leave is overdue, a neighbor of the leaver or a voter can be evicted after a pause below the job's lease. The default lease never changes.

**Tests.** `LastCopy.R58SilentReplicaIsEvictedWithinTheNoticeOfTheOthers`, and
`test_replicas_leave_while_their_primary_is_silent_and_the_lease_exceeds_the_notice`.
