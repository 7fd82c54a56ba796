# Tasks ran with the settings of another instance's `make_worker`

Found by a model that tested dc1d2e01.

- **Symptom.** Wrong sums in a sweep whose `make_worker` configured a library, as the manual advises.
- **Cause.** A process kept the workers of 32 instances, so after a steal it returned to an instance without a call.
- **Fix.** A process has one worker at a time. It first restores the previous search: without that, a tester got wrong counts from a `make_worker` that appends to a list.
- **Cost.** One more call of `make_worker` for each return to an instance.
- **Test.** `test_tasks_have_the_settings_of_their_own_make_worker`, `test_make_worker_gets_the_initial_search_in_each_call`
