# Replicas that returned with every update were ignored

Found by a model that tested e13a3b1.

**Symptom.** The three replicas of a shard were paused 0.3 s apart. Two returned and one crashed. The run ended as `shard_lost`, and 670 of 678
acknowledged increments were lost.

**Cause.** They were evicted in separate views, and only those of the last view may revive a shard.

**Fix (R55).** A silent replica is evicted only while another replica of each of its shards is known to be alive, or together with all of them. Evidence is a report or
an answer within the last quarter of a lease. The others' own reports of the suspect normally give it, so the coordinator pings nobody for it. The wait ends after a lease, in which a
silent node is accused.

**Rejected.** Keeping the replicas of earlier views as holders. The one that remained may have learned its view and committed alone, and nobody can show that it has not.
An earlier copy would then silently take back updates.

**Limit.** A replica that was evicted while another still answered is outdated for good.

**Cost.** If all replicas of a shard fall silent in turn, the first eviction comes up to a lease later.

**Test.** `LastCopy.R55AnyOfTheReplicasThatFallSilentInTurnRevivesTheShard`.
