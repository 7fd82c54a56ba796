# A kept creation made the replay skip other adds in its bucket

- **Found by.** A model that tested the replay of accumulators that tasks create.
- **Symptom.** Tasks created 100 accumulators and added to 2,000 others. After `lifeline restart`, 14 of those lacked a client's adds, with a warning.
- **Cause.** Each creation marked its bucket, also if the journal kept the creation itself.
- **Fix.** Only a creation that is not kept marks its bucket. The operands of the created object depend on its own step.
- **Cost.** Each `add` of a client scans the steps of its object.
- **Test.** `ClientJournalTest.RestoresAddsBesideAnAccumulatorThatATaskHasCreated`
