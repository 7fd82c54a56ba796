# The swings of a task shard moved other replicas back and forth

**Found by.** The simulator's bound on moves, in seed 71000384 with `--overlaps` at 0bfb166.

**Symptom.** Without a fault, several object shards moved to a member with little memory and away again, twice a second.

**Cause.** That member's task shard swung between 4% and 59% of its limit with its checkpoints. Placement filled the room at each minimum, and freed it at each maximum.

**Fix.** The view's size of a working node's task shard falls only after it has been too high for 12 checkpoint intervals (R94).

**Cost.** Placement sees freed memory up to 10 s later.

**Test.** `EndlessMoves.R94FluctuatingTaskShardKeepsItsPeakSize`
