# Tasks ran with the settings of another instance's `make_worker`

Found by a model that tested dc1d2e01.

- **Symptom.** Wrong sums in a sweep whose `make_worker` configured a library, as the manual advises.
- **Cause.** A process kept the workers of 32 instances, so after a steal it returned to an instance without a call.
- **Fix.** A process has one worker at a time. A tester then got wrong counts from a `make_worker` that appends to a list. Restoring the whole search before each call broke one that fills a shared model only once. [The decision](../python-returning-worker.md) has the present rule.
- **Cost.** One more call of `make_worker` for each return to an instance, and two comparisons of the search for the first call.
- **Test.** `test_tasks_have_the_settings_of_their_own_make_worker`, `test_further_call_of_make_worker_accumulates_no_change`, `test_make_worker_may_fill_a_shared_model_only_once`
