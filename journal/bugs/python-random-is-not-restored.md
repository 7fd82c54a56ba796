# A `random.Random` of a search was never restored

Found by a model that tested c87a65d0.

- **Symptom.** 582,744 for 572,416 in a list of searches whose `make_worker` drew from a generator of the search.
- **Cause.** `_random.Random` has the flags of a class that is written in Python, so only the `__dict__` was restored.
- **Fix.** A base with a native `__new__` gets its saved state. An object that cannot be restored fails the instance with an `InputError` if it is an iterator, or if a further `make_worker` changes it again.
- **Cost.** One comparison of the restored objects.
- **Test.** `test_instances_may_share_a_generator_that_their_roots_hold`, `test_make_worker_that_needs_an_impossible_restoration_is_refused`
