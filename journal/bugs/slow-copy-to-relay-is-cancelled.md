# An eviction cancels a slow copy to a relay (open)

**Found by.** The model that wrote R149, in simulation.

**Symptom.** With shards of 4 MiB, links of 0.5 MB/s and a partial partition, requests got no reply for 40 s in 4 of 10 seeds.

**Cause.** R149 defers the eviction of the last replica for two leases. The copy needs longer, and begins again after each return.

**Attempt.** R149 fixes the case with faster links. A longer wait was rejected without a trial: every other shard with a replica on that node would stall for as long, beyond the bound of 8 s.

**Test.** `PartialPartition.LargeShardsServeOnSlowLinks` is an expected failure, and `R149LargeShardsServeOnFastLinks` is its control.
