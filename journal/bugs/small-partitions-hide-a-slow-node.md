# A saturated node keeps its share while the partitions are small

**Found by** CI: `PoolShare.SaturatedMemberGivesUpMostOfItsPartitions` with seed 1.

**Symptom.** One of 8 members was saturated for 3 s, and kept its full share and all 12 replicas. The result was exact.

**Cause.** The coordinator collects loads only while the view shows 64 KiB of pool data for each member ([shares](../pool-shares.md)). But a primary reports no growth below 256 KiB for each shard, and a partition of keys reports no request rate.
In this scenario a member's traffic is about 12 MB/s (simulated), yet the view showed at most 311 kB against the threshold of 524 kB, so no wave ran. Seeds 2 and 3 pass only because enough partitions exceed 256 KiB in time. Their shares fall in the first wave that shows three saturated samples.

**Not fixed.** The condition should depend on traffic, not on reported sizes.

| Option | Outcome |
|---|---|
| Also start waves while the coordinator's own traffic is at least 1 MB/s | Seed 1 passes with this one line; nothing else was run. It adds waves to every job with such traffic, which shifts other fixed seeds, and there was no time to trace those. It can also miss large jobs, whose coordinator holds next to no partition. |
| A saturated member sets a flag in its report, which starts the waves | Not built: it changes a message. It acts only on saturation, at any job size, so it is the one to try first. |

**Test.** The scenario checks the result first. It is then an expected failure only if no share fell and the view's pool size stayed below the threshold for the whole load. Its workload, seeds and limits are unchanged.
