# A test of `finish` waited for a fixed leaf

Found by a model, when `test_finish_and_records_belong_to_one_instance` timed out under a load of 100.

- **Symptom.** The instance with `finish` had not ended after 60 s. The same job had no result after 12 s in 1 of 80 further runs.
- **Cause.** By reading: only leaf 500 of 2^50 called `finish`. The tasks of an instance have no order, so its chunk can wait while all workers run subtrees that never end.
- **Fix.** The first leaf whose index is 500 modulo 512 calls `finish`. It is still the only one, so `finish` must end all other pieces. The job then ended in 160 of 160 runs.
- **Cost.** None. Only the test's program has changed.
