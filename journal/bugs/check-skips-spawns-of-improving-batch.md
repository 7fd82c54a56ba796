# `check` did not compare the spawns of a batch that improves an incumbent

- **Found by.** A model that read [an earlier fix](check-rejects-keyed-search.md).
- **Symptom.** In a unit test, the pass with rollbacks accepted a task that improves a skeleton's kind of record, and spawns another key in each execution. With `update` of an
  ordinary record, it was rejected.
- **Cause.** The repetition starts with a better bound and can reach other states, so the comparison was skipped.
- **Fix.** The batch is rolled back again until an execution improves nothing. That one has the bound of the repetition.
- **Cost.** Up to three more executions of such a batch. If all four improve the bound, it is checked only by the final result.
- **Test.** `RepeatedSpawns.MustHaveTheSameKeysInATaskThatImprovesAnIncumbent`. `MayFollowTasksThatAnIncumbentPrunes` covers a correct search.
