# The replay skipped clients' adds if tasks created objects

- **Found by.** A model that tested with real processes.
- **Symptom.** While tasks created registers, about 60 of 100 unrelated accumulators lost all adds in `lifeline restart`. So did accumulators that tasks had created.
- **Cause.** Each `create` marked one of 256 buckets, in which no replayed `add` could create an object. Only the first set-up code left initial states in the journal.
- **Fix.** R91. Only types with `combine` mark a bucket, and an `add` that has created its object ignores the mark. The journal keeps the initial states from tasks too, and replays those of the snapshot's round. Open beyond about 60 small states in a shard, and for a record's provisional value. Not tried: keeping all of them, because R136 does not slow tasks, so nothing would bound that memory.
- **Cost.** Up to 40 KiB for each shard.
- **Test.** `RestoresNewAccumulatorsBesideThoseThatTasksHaveCreated`, `RestoresAnAddBesideRegistersThatTasksHaveCreated`, `RestoresAnAccumulatorThatATaskOfTheSnapshotsRoundHasCreated`. `RestoresTheLastOfManyAccumulatorsThatTasksHaveCreated` is an expected failure.
