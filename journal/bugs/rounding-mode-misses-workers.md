# Worker threads lack the rounding mode of `make_search`

Found by a model that tested 4558818.

- **Symptom.** 0 for 1000.
- **Cause.** The mode belongs to a thread, and `make_search` runs on one of the pool.
- **Fix.** The environment that `make_search` leaves is published, and each thread adopts it before it runs user code. An instance that selects another mode than the samples fails.
- **Cost.** One atomic load for each bag and each entry into user code, and none for a task.
- **Test.** `test_tasks_have_the_rounding_mode_of_make_search`
