# The loss of a large rack took the voter majority, or a whole replica set

Found by a model that tested e13a3b1.

**Symptom.** With racks of 4, 2 and 1 nodes, the loss of the first ended the run with `quorum_lost`. With racks of 30, 2 and 2 it lost a shard.

**Cause.** The planner always took seven voters if it could, and did not require a replica in racks that together hold under an eighth of the nodes.

**Fix.** It takes five voters if seven would put a majority into one rack and five do not. With three or more named racks, a replica set lies in one rack only
if fewer than three nodes are outside it.

**What no fix can give.** With racks of n, 1 and 1 nodes, a run that survives the loss of the first needs the two single nodes to be a quorum. One that survives
any two crashes needs a quorum without them. The two would be disjoint, so a partition could decide two views. The planner keeps the tolerance of two crashes, which `status` reports.

**Cost.** A few nodes outside a large rack back up every shard. With five voters, `--replicas 4` tolerates two crashes instead of three. The simulator's fault budget
follows that.

**Test.** `RackLoss.LeavesAVoterMajorityAndAReplicaOfEveryShard`. `test_loss_of_a_rack_beside_two_single_nodes_needs_no_restart` is an expected failure.
