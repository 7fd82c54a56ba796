# The operands of a small object missed the notice

- **Found by.** A model that tested the [larger journals](large-journal-is-dropped.md).
- **Symptom.** After 1,500 updates of a record of 10 kB, announced leaves at 10 Mbit/s lost its shard, and storage of 2 MB/s lost its journal.
- **Cause.** For an [exact rounding](replayed-sum-rounds-differently.md), the journal kept every operand that was no integer: 15 MB.
- **Fix.** The operands of all types are combined, and a record's stored value replaces the earlier ones. Large operands of other types needed [another fix](large-operands-stay-uncombined.md).
- **Cost.** Floating-point fields of a class can round differently after a replay.
- **Test.** `OperandsOfSmallObjectsTakeLittleMemory`, `KeepsOneWitnessOfARecord`.
