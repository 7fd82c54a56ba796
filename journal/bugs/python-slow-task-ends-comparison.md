# A slow first task ended the comparison

Found by a model that wrote a materials scientist's scripts for e1c5197e.

- **Symptom.** 16,384 walks for 2,172, with a `cached_property` of 0.3 s that creates the sites.
- **Cause.** Tasks had copies of those sites, which equalled nothing. The comparison would have refused that, but the first task used up its 0.25 s.
- **Fix.** The copies now equal the worker's own sites, so the answer is right without a comparison. The longest task no longer counts for the 0.25 s.
- **Cost.** A search whose tasks all take 0.25 to 0.9 s compares two of them instead of one. A task of 0.9 s still ends the comparison, whose forks have 2 s.
- **Test.** `test_copy_of_an_object_of_a_cached_property_equals_it`, `test_slow_first_task_does_not_end_the_comparison`, and `cached_instances` in tests/python/test_task_identity.py
