# A damaged batch overwrote an intact line of instances.jsonl

**Found by** a model that tested 4558818.

**Symptom.** One flipped bit gave 73713 for 73712 with exit code 0. A missing batch repeated lines, and a truncated one kept the job from
storing its result.

**Cause.** Batches had no checksum, won over the file, and ended at the first missing number.

**Fix.** The latest batch is a record file with the checksum of all earlier lines. After any mismatch the file starts again, from the
shards or the result.

**Cost.** After damage, a reader that follows the file sees its lines again.

**Test.** `test_each_damaged_file_gives_the_exact_output_or_a_named_error`, `InstanceFileTest.NoChangedByteOfTheFileOrItsBatchSurvives`.
