# Usage reports move one shard over 16 times

**Found by.** The simulator, in seeds 91013008, 91024920, 91029500 and, with `--overlaps`, 92006160 at e21c171.

**Symptom.** One shard got 17 new learners or primaries within 0.05 to 3 s, while the members stayed the same.

**Cause.** By reading: each plan assigns the owners again, heaviest shard first, and also redirects a copy in progress. So a report of any other shard's size or request rate can displace a light one.

**Open.** No fix was tried. Keeping the owner during a copy would not cure seed 91024920, whose moves were mostly complete and a quarter of a second or more apart. A limit on moves would also
delay the relief of a member that is short of memory.

**Test.** `PoolPlacement.FirstUsageReportsMoveAShardAtMost16Times`, an expected failure.
