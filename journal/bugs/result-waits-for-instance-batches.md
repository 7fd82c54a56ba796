# The result waited for every instance batch

**Found by** a model that reviewed 4558818.

**Symptom.** The end of a job read all batches again, and an error there prevented result.json. The batches were never deleted.

**Cause.** Only their sequence gave the offset of the next append.

**Fix.** The latest batch has its offset, and the others are deleted. An error is a warning, and the next command completes the file.

**Cost.** None.

**Test.** `InstanceFileTest.OnlyTheLatestBatchRemains`, `test_result_is_stored_although_the_instance_lines_cannot_be`.
