# One slower node slowed a whole closure

**Found by** a closure on 500 machines, and by a model tester on one host.

**Symptom.** Six nodes with 0.4 CPUs each needed 2.7 times as long once a seventh with 0.1 CPUs had joined.

**Cause.** Every member had an equal share of the partitions and their backups, and a full window for one partition blocks the workers of all nodes.

**Fix.** [Shares follow the measured speed](../pool-shares.md). That note has the cost.

**Tests.** `PoolShare.SaturatedMemberGivesUpMostOfItsPartitions` in the simulator, `PoolShares` for the planner, and `test_further_slow_node_does_not_slow_a_closure`.
