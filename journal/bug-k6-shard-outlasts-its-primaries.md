# A shard whose primary never stays for its write time is never saved

Found by reading. Open. The simulator shows it when one of four nodes is replaced every second, and a node needs 6 s for its shards.

**Cause.** A new primary writes its shard from the start. The snapshot completes once the churn ends, and `status` shows it as stale meanwhile.

**Options**, of which none was built:

| Option | Obstacle |
|---|---|
| Continue the predecessor's section | Replicas yield different pieces for one state, and a manifest names one section for each shard. It needs a canonical order of every capture, and a new format. |
| Let the predecessor finish its write | A leaver exits within its notice, so this only moves the limit to 10 s, and makes every leave during a snapshot that slow. |

**Test.** `SnapshotRules.NodesThatStayShorterThanTheWriteTimeOfAShardSaveASnapshot` is an expected failure.
