# A best-first search replicated tens of megabytes per second

Found by a model that ran 4558818 on 500 machines.

- **Symptom.** Task shards had 40 to 70 MB, leaves took up to 9.5 s, and almost no worker was busy for 14 s.
- **Cause.** Each worker queued 4 MB/s until the queue had a third of its limit. The checkpoints were always late, so their nodes served no thief (R40).
- **Fix.** Probes lengthen from a queue of 128 KiB on. [best-first.md](../best-first.md#on-hundreds-of-machines) has the measurements.
- **Cost.** None was measured.
- **Tests.** `BestFirstQueue.CheapStatesAreRecomputedInsteadOfStored`, `BestFirstQueue.SubtreeWithOneBoundDoesNotFillTheQueue`.
