# One slower node slowed a whole closure

**Found by** a closure on 500 machines, and by a model tester on one host.

**Symptom.** Six nodes with 0.4 CPUs each needed 2.7 times as long once a seventh with 0.1 CPUs had joined.

**Cause.** Every member had an equal share of the partitions and their backups, and a full window for one partition blocks the workers of all nodes.

**Fix.** [Shares follow the measured speed](../pool-shares.md). That note has the cost. The tester's case now takes 1.37 times as long, in one run: the share fell to 2/8 after 3.9 s of 13.2.

**Tests.** `PoolShare.SaturatedMemberGivesUpMostOfItsPartitions` in the simulator, and `PoolShares` for the planner.

**Still open.** `test_further_slow_node_does_not_slow_a_closure` slows its nodes by stopping them, and measured a factor of 2.0 against its limit of 1.6, on a loaded host. It remains an expected failure.
