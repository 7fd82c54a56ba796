# Operands above 256 KiB were never combined

- **Found by.** A model that tested with real processes.
- **Symptom.** About 50 operands of 280 kB with equal keys made a journal of 15 MB. Storage of 2 MB/s lost it, and leavers on links of 8 Mbit/s lost its shard.
- **Cause.** A step was closed at 256 KiB.
- **Fix.** The first operand, which is the sum so far, does not count toward that size. Each further 256 KiB are combined with it, unless it is over eight times as large as they are. Only R136 bounds the operands of such a sum.
- **Cost.** Each replica combines up to nine times the bytes of the operands.
- **Test.** `CombinesLargeOperandsWithEqualKeys`.
