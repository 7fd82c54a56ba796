# Large witnesses that improved no record missed the notice

- **Found by.** A model that tested the [combined operands](uncombined-operands-miss-notice.md).
- **Symptom.** After 30 such witnesses of 300 kB, a shard of 1 kB had a journal of 9 MB. Its leavers missed their notice at 5 Mbit/s, and the job suspended.
- **Cause.** A step of 256 KiB was closed unless the operand had the stored value, so each witness had its own step and was never combined.
- **Fix.** The step of a record is not closed by size, since its operands combine into one witness.
- **Cost.** Such an update copies its witness a few more times.
- **Test.** `CombinesLargeWitnessesThatImproveNoRecord`.
