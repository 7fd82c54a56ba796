# A job with a lost shard never restarted while its members were replaced

**Found by.** A model tester, with real processes.

**Symptom.** A shard had no reachable replica, and each member stayed for less than the recovery timeout. The job neither advanced nor restarted.

**Cause.** Each member measured the timeout from its own first view. Each new coordinator also waited for a lease, in case an evicted replica had been waiting for one.

**Fix.** A join acceptance carries the remaining timeouts (`RecoveryTimer`). The further lease follows a member's own stall or an outage of the quorum, and no longer a change of the coordinator.
An age in the view would change with every view, and would make a committed state depend on a clock.

**Not changed.** A young run that tolerates no crash restarts sooner, after about its age. A joiner that becomes the writer of the contact file states its own age there, so under such churn
the run stays young. That only makes the restart earlier.

**Tests.** `LastCopy.ReplacementOfAllMembersDoesNotRestartTheRecoveryTimeout`, `test_job_with_a_lost_shard_restarts_while_its_members_are_replaced`
