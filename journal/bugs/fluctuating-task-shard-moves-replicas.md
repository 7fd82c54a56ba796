# The swings of a task shard moved other replicas back and forth

**Found by.** The simulator's bound on moves, in seed 71000384 with `--overlaps` at 0bfb166.

**Symptom.** Without a fault, several object shards moved to a member with little memory and away again, twice a second.

**Cause.** That member's task shard swung between 4% and 59% of its limit with its checkpoints. Placement filled the room at each minimum, and freed it at each maximum.

**Fix.** The view's size of a working node's task shard falls only after it has been too high for 12 checkpoint intervals (R94).

**Remaining excess.** At f897969, seed 76001500 exceeds the bound of 16 moves, one of 6,000 fresh seeds since the fix, half of them with `--overlaps`. Its 228 shards report their first sizes to members with a few hundred bytes
of free memory. With a higher bound, the moves ended after 150 views and 0.15 s, and the seed passed. The bound was left as it is. Seed 77000828 with `--overlaps` exceeded it too, with an experimental change of the lanes, and was not traced.

**Cost.** Placement sees freed memory up to 10 s later.

**Test.** `EndlessMoves.R94FluctuatingTaskShardKeepsItsPeakSize`
