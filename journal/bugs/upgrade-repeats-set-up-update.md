# After an upgrade, repeated Python set-up code made an update twice

**Found by** a model that tested the upgrade from 0.4.0.

**Symptom.** 0.4.0 suspended a job during `set_up`, after a `Constant` of 30,000 dataclass instances and an `add` of 100. The upgraded job reported 201 instead of 101.
With 18,000, 20,000 or 100,000 instances, it failed with `nondeterministic_set_up`.

**Cause.** 0.4.0 recorded a call under its number among all calls. The new pickle of the constant has another count of chunks, which shifted every later number.

**Fix.** A shard of an earlier format gives the K-th call with a hash the K-th record with that hash. [The options](../set-up-steps.md#earlier-snapshots) are in the note on steps.

**Cost.** One scan of the call numbers on each shard, and a second copy of the records, in the one phase that was saved during its set-up code.

**Test.** `test_constant_with_another_count_of_chunks_repeats_no_update` and `RepeatedSetUp.FindsTheStepsOfASnapshotThatNumbersAllCallsInOneSequence`.

**Still open.** A `get_or_insert` whose value has another pickle, after a constant and before a `destroy` of its table, fails the job. So does an `add` whose addend has another encoding. Neither deletes anything.
