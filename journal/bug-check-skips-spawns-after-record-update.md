# `check` did not compare the spawns of a task that updates a record

- **Found by.** A model that read [an earlier fix](bug-check-rejects-keyed-search.md).
- **Symptom.** The pass with rollbacks accepted a task that calls `update` of a record and spawns another key in each execution.
- **Cause.** The exemption for a skeleton's incumbent applied to every `update` of any record, also to one that improves nothing.
- **Fix.** It applies only to records whose proposals are not provisional. Other batches are treated like those that update a table.
- **Cost.** One more pass, task by task, if a repeated batch prunes by the record and reaches other tasks.
- **Test.** `RepeatedSpawns.MustHaveTheSameKeysInATaskThatUpdatesARecord`. `MayFollowTasksThatAnUpdatedRecordPrunes` covers a correct search.
