# A saturated node keeps its share while the partitions are small

**Found by** CI: `PoolShare.SaturatedMemberGivesUpMostOfItsPartitions` with seed 1.

**Symptom.** One of 8 members was saturated for 3 s, and kept its full share and all 12 replicas. The result was exact.

**Cause.** The coordinator collects loads only while the view shows 64 KiB of pool data for each member ([shares](../pool-shares.md)). But a primary reports no growth below 256 KiB for each shard, and a partition of keys reports no request rate.
In this scenario a member's traffic is about 12 MB/s (simulated), yet the view showed at most 311 kB against the threshold of 524 kB, so no wave ran. Seeds 2 and 3 pass only because enough partitions exceed 256 KiB in time. Their shares fall in the first wave that shows three saturated samples.

**Fix.** The coordinator collects the loads whenever the job has key partitions, since keys cause traffic between all members at any size. The threshold applies only to object shards, which report their request rates.

| Other option | Why not |
|---|---|
| Start waves while the coordinator's own traffic is at least 1 MB/s | It can miss large jobs, whose coordinator holds next to no partition. |
| A saturated member sets a flag in its report, which starts the waves | It needs a further field, and saves only the waves of a job with few keys. |

**Cost.** Two waves a second in every job with keys and at least four members.

**Test.** `PoolShare.SaturatedMemberGivesUpMostOfItsPartitions`, whose seed 1 was an expected failure.
