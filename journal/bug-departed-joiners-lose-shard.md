# Joiners that had exited before their admission lost an empty shard

Found by a model that tested e13a3b1.

**Symptom.** The only voter paused for 1.8 s, while 20 joiners got their notice and exited. It then admitted them. Their new task shards had only such
replicas, and the job restarted after 30 s.

**Cause.** A request cannot be withdrawn once it waits in a socket or a proposal. After the eviction, nothing showed that the shard had never held a task.

**Fix (R57).** A new shard without an established member or a voter among its replicas is *pending*. Its primary reports that it has the view, and serves only
after the next one. A pending shard that loses all replicas is empty for certain, so it starts again on a voter and retires as usual.

**Rejected.** A longer wait of the joiner: its notice can still end first, and it can crash. An established replica in every new shard: in a burst, a few
nodes would commit the steals of hundreds. Deleting the shard: an outbox, a running snapshot or the start of a phase may name it.

**Cost.** One more view before the first task, for joiners that outnumber the established members seven to one, and for all joiners with `--replicas 1`.

**Test.** `LastCopy.R57JoinersThatExitBeforeTheirAdmissionLoseNoShard`.
