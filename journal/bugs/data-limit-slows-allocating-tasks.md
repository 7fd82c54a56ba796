# A high data limit slowed tasks that allocate

- **Found by.** A model that tested the [bound on the journals' memory](journal-copies-exhaust-memory.md).
- **Symptom.** Under a `ulimit -d` of 64 GiB, a job whose tasks each allocate 1 MiB took 19.0 s instead of 1.2 s.
- **Cause.** Every finite limit made `malloc` map each block of 512 KiB or more, which caused 16.8 million page faults.
- **Fix.** Only a limit of at most 2 GiB does so. That bound is twice the limit at which the freed blocks had ended nodes; it was chosen, not measured.
- **Cost.** The slowdown remains under such a limit.
- **Test.** `LargeBlocksAreMappedUnderADataLimit`.
