# A further `make_worker` of an instance had another state than the first

Found by a model that tested c87a65d0. d1e4f489 caused most of it.

- **Symptom.** 21,054 for 22,528 if `make_worker` popped an option, and 11,728 for 10,240 if it added terms to a solver that it created lazily, or to a `cached_property`.
- **Cause.** The further call ran without a restoration, and was accepted if the search looked as after the first. Attributes that had been None and cached values were not compared.
- **Fix.** The changes of the first call are undone before each further one. See [the decision](../python-returning-worker.md).
- **Cost.** A lazily created solver is created again on each return to its instance.
- **Test.** `test_further_call_of_make_worker_has_the_state_of_the_first`
