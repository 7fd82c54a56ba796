# The set-up code of a `Search` had the settings of `make_worker` only by chance (open)

Found by a model that tested c87a65d0.

- **Symptom.** `make_root` computed with another decimal precision alone than in a list, and one killed worker changed the result of `set_up_next_round`. A root that held a model which `make_worker` configures was refused.
- **Cause.** Only `execute` waited for `make_worker`, and `make_root` did only in a list, and not in the comparison.
- **Attempt.** 65a52244 called it before every method, as in a skeleton. A tester broke three programs of 0.4.0 with that, so it was undone. The process of `report` called it too, which truncated a worker's output, waited for its lock, and delayed the result by 8 s.
  A `make_worker` that changes the directory lost the file of `report`, and one that reads the file of `make_root` gave 32 for 48.
- **Why it is open.** Programs rely on both orders, and nothing in their code tells which.
- **Test.** `test_set_up_code_has_the_settings_of_make_worker` is an expected failure.
