# `compare_exchange` seemed to succeed without an effect

**Found by** a model that tested 4558818.

**Symptom.** For a type that the job's program lacks, an expected -0.0 returned 0.0, which means success, and the register was unchanged.

**Cause.** The node compared the bytes, since it had no code for the type.

**Fix.** If the result equals the expected value but has other bytes, the client asks whether the job can compare the type, and otherwise fails with
`unknown_operation`. A retry with the returned bytes would overtake the client's later calls.

**Cost.** One more call in that case.

**Test.** `test_exchange_that_the_job_cannot_compare_does_not_seem_to_succeed`.
