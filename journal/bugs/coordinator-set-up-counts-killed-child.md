# Set-up code on the coordinator used the output of a killed child

**Found by.** A model that tested e13a3b1.

**Symptom.** After a round with a result of 17 MiB, a reclaim gave 50 for 100.

**Cause.** Such set-up code runs in the same background job as [`report`](report-counts-killed-child.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `test_output_of_a_child_that_ends_before_the_notice_does_not_count`
