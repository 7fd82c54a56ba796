# The primaries of split object shards moved in every view

**Found by.** The simulator's bound on moves, in about one seed of 2,000.

**Symptom.** In seed 1920, 20 nodes decided about 900 views per second without a fault.

**Cause.** The replicas of an empty shard disagreed on its size: 264 bytes on those from the split, and 0 on those that had received a copy. At 0 bytes the shard fitted on a member without
free memory, which became its primary and reported 264. The next primary reported 0 again. Beside such a member, a change of 4 bytes was reported.

**Fix.** The size of a pool shard in the view falls only by more than 4 KiB (R94). Random seeds fail on endless moves again, instead of counting them.

**Failed attempt.** Requiring each move to lower the sum of the squared loads changed nothing, since the input of the planner alternated.

**Cost.** The view can overstate an emptied shard by 4 KiB.

**Test.** `SplitObjectShards.StopMovingAmongTwentyNodes`
