# The callers of a slow shard overloaded its replicas

**Found by** a model that ran 4558818 on 500 machines.

**Symptom.** A search that fills and reads a table of 10^7 entries had no result after 80 s. Under churn a node had 461 connections, and 29% of its messages were pings, pongs and hedged reads.

**Cause.** A call that was merely queued made its sender ping all three replicas of the shard, and send them hedged reads, each on a connection of its own. So the slowest node got a handshake and three pings a second from every member.

**Fix.** The callers send their probes, their hedged reads and the further calls of a stalled shard through the relays. The replicas that get a probe watch each other. Hedged reads go to the backups, and never to a leaver. See [../slow-shards.md](../slow-shards.md).

**Cost.** A hedged read takes four hops in a job of over 64 members. A call that waits in a paused relay is repeated after about half a lease, unless it reads a table entry.

**Test.** `TableBatches.SlowShardsGetNoPingAndNoHedgedReadFromTheirCallers` and `LargeJob.StalledReadsMoveToTheRelaysAndCauseNoPings`.
