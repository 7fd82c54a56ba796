# A brief stall moves the replicas of a node

**Found by** 500 fresh seeds of each kind: `random --kills --seed 3100259` and `random --kills --seed-members --seed 3100377` failed with `liveness: view still moves replicas`. The first has shifted since.

**Symptom.** Seconds after the last change of the members, one view adds a learner to the object shards of one node. Nobody is evicted.

**Cause, from the traces.** Both seeds have a lease of 1 s, and the node had just stalled for up to 0.2 s. With that lease, such a stall is long enough for the replacement of a silent replica for which tasks wait (R282).
The checker accepts late moves only after a change of the members or of the sizes. That the coordinator listed the node as awaited was not logged.

In seed 3100377, view 58 comes 0.23 s after the start of such a stall, and changes exactly the object shards of that node.

**Fix, in the checker.** R282 accepts that a false suspicion costs a copy, so the runtime is unchanged. The checker now accepts a view that changes an object shard of a node within a lease after that node has stalled for a heartbeat interval or more.
No brief stall is that long with the default lease. The seed passes.
`random --kills` with the seeds 41000807 and 41004731 showed the same moves after a stall of 0.2 s with a lease of 1 s, and passes too.
