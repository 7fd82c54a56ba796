# One crash during a rejecting partition ended the run

Found by the simulator's check for avoidable losses, in 3 of 9,500 seeds with overlapping faults.

**Symptom.** A firewall answered the packets between the voters with TCP resets for a few seconds, and one node crashed meanwhile. After about 3 s, live voters exited with
`quorum_lost`, although the majority returned well within the recovery timeout.

**Cause.** A node gave up early if half of the voters refused it and [any neighbor](../refused-connections.md) had closed a connection. The one crash supplied that proof for all of them.

**Fix (R30).** Each of those voters must have been seen to exit. Few nodes of a large cluster have a connection to a voter, so pings and pongs carry the set of exited voters. In a job of up to nine nodes
every pair has a sentinel, since two random ones often both end on nodes that crash together.

**Failed attempt.** Without a FIN of each voter, the first version waited for the recovery timeout. `test_survivors_restart_the_job_after_the_loss_of_most_voters` then failed on a loaded host,
probably because its young job had no sentinels yet. So the earlier rule still applies once the quorum has been missing for 10 s.

**Limit.** A rejecting partition of over 10 s, with a crash during it, still ended the run, until [a later fix](long-rejecting-partition-ends-run.md).

**Cost.** If no survivor has seen a FIN of some crashed voter, the restart takes 10 s instead of about 3 s. A small job has up to six
more idle connections on each node.

**Tests.** `LastCopy.R30CrashDuringARejectingPartitionLosesNoQuorum`, and `LastCopy.R30ExitsOfAVoterMajorityReachNodesWithoutAConnectionToIt` for the time of the restart.
