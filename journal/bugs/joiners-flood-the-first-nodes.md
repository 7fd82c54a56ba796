# The joiners of a growing job kept its first nodes from copying their shards

**Found by** a table search on 300 one-core machines that started on one node. 299 joined at second 3, and the first got its notice at second 10.

**Symptom.** The leaver was killed while it had the only replica of about 30 small shards. The job restarted, and the next run had no result after a further 29 s. Joins took 6 to 8 s.

**Causes.**

1. Each joiner sent batches, probes, hedged reads and page requests for all 64 shards to the one node that had them. Its copies got one turn of the event loop among those of 299 connections.
2. The first two joiners became the learners of all shards. One was the coordinator, on the leaver's machine.
3. The launchers of the 299 machines that had no node yet followed the job at the first machine. That was saturated by 2,000 to 8,000 packets a second before any joiner had started, and the seed joined only at second 7.6.

**Fix.** A caller has unanswered batches at few shards of a primary with far more than its share (R62), and sends no hedged read or page request to a shard's only replica while that is being copied.
The learners of small shards move to later joiners. The monitors of launchers without nodes start at a rate that follows the number of nodes. [The measurements](../overloaded-copies.md).

**Cost.** A single caller needs more round trips to reach all shards of such a primary. If a job with many more machines than nodes is suspended in its first seconds, a launcher that has had no node can miss that, and exit 1.

**Tests.** `TableReads.R62JoinerCallsFewShardsOfTheFounderAtATime` and `HandoverOrder.LearnersOfTheFirstJoinersMoveToLaterOnes`. The start of the monitors has none.
