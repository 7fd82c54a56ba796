# A frozen holder whose notice followed its eviction returned as a staying member

**Found by.** A model, by reading R152. Another model reproduced it in the simulator.

**Symptom.** Three of seven nodes were evicted with a shard's last replicas, and then all got their notice. With 8 MiB on links of 3 MB/s, 6 of 18 seeds saved no final snapshot.

**Cause.** The coordinator knew only the notices in its views. So the other leavers began to hand their shards and votes to the returning holders.

**Fix.** The join request carries the notice (R152). This replaces each member's list of leaving processes. All 18 seeds now save the snapshot.

**Cost.** One byte per member in a view.

**Limit.** A holder that no shard needs any more is admitted as a staying member until its report arrives. As a leaver it could be removed before it learns of its admission, and would ask again until its deadline.

**Test.** `PartialPartition.R152HoldersWithANoticeAfterTheirEvictionReturnAsLeavers`.
