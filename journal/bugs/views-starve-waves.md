# Constant churn starved termination, snapshots and the timeline

**Found by** a table search on 500 machines, and by a model tester on one host.

**Symptom.** A job without remaining tasks reported no result for 31 s, until nodes stopped joining and leaving. The table search saved no snapshot in 94 s.

**Cause.** Each view cancelled every wave, and the coordinator's pause between views ignored the round trip.

**Fix.** The waves of snapshots, deletions and the timeline outlive views, and the pause for the others follows the round trip (R60). [The decision](../waves-and-views.md) has the options and the cost.

**Tests.** `ConstantChurn` in the simulator, and `test_job_ends_within_5_s_while_nodes_join_and_leave`.
