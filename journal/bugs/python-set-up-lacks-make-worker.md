# The set-up code of a `Search` had the settings of `make_worker` only by chance

Found by a model that tested c87a65d0.

- **Symptom.** `make_root` computed with another decimal precision alone than in a list, and one killed worker changed the result of `set_up_next_round`. A root that held a model which `make_worker` configures was refused.
- **Cause.** Only `execute` waited for `make_worker`, and `make_root` did only in a list, and not in the comparison.
- **Fix.** It precedes every method, as in a skeleton. Only a `make_root` that [each worker repeats](../python-repeated-root.md) still comes first, since `make_worker` may read its change.
- **Cost.** A worker that runs only set-up code also calls `make_worker`, which can no longer read a file that this code writes.
- **Test.** `test_make_worker_precedes_the_root_and_the_set_up_code_of_any_search`
