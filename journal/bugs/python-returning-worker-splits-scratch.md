# A returning worker replaced scratch memory that a calculator still held

Found by a model that tested 65a52244, which caused it. No release has it.

- **Symptom.** 5,127 for 5,120 in a list of searches. `make_worker` created an array lazily, and the first task a calculator that refers to it.
- **Cause.** A return discarded only what `make_worker` had created, so the tasks wrote a new array, and the calculator read the old one.
- **Fix.** Nothing is replaced while an object that stays reaches it. See [the decision](../python-returning-worker.md).
- **Cost.** One walk over the created objects for each return. Such a search can again accumulate changes in a lazy solver. A tester found that a shared logger, pattern or dtype sufficed for that, so those no longer count. A mutable value of a `functools.cache` still does.
- **Test.** `test_further_call_of_make_worker_keeps_an_object_that_a_task_has_linked`
