# Each worker of a space with moves appended to the table of `make_root`

Found by a model that read the code. Models that tested the fixes found the regressions, and the case with `rand`.

- **Symptom.** A sum above 511 on four workers. With `srand` and `rand` in `make_root`, 60,091,632,577 for 61,263,907,804.
- **Cause.** Each worker called `make_root` for its own state, beside running tasks and beside the other calls.
- **Regression.** The first two fixes gave the workers copies of one state. A copy lacks the capacity that `make_root` has reserved (10,512 for 492,371), and workers lacked the entries that it stores under its thread's id.
- **Fix.** The copies are removed. If the first call changes a static variable, later ones run one at a time, between batches. They [draw the numbers of the first](calls-share-rand.md). The job fails if a forked trial shows that a further call changes the outcome of the first tasks. See [the decision](../state-outside-the-problem.md#the-root-of-a-space-with-moves).
- **Cost.** The first call of a process scans the static variables. If it has an effect, each batch takes a lock, and each later call pauses the workers, after waiting for up to 2 s. If every call has one, the trial takes about 0.2 s once. A stripped program makes one more call, in a forked child.
- **Regressions of the pause**, found by a model that tested it. A search whose tasks order their moves by `rand` was refused, so a trial whose tasks draw now decides nothing. `--watch` slowed 32 workers by a quarter, so the estimate now gets 1% of the time instead of 1% for each worker. With a `make_root` of 1 s that sets a variable, 32 workers take 34 s for 5.7 s. That cost stays, since nothing tells an assignment of the same values from a refill.
- **Open.** An append on which only late tasks depend, and a refill beside a task of over 2 s.
- **Tests.** `test_each_worker_of_a_space_with_moves_calls_make_root_between_the_tasks_of_the_others`, `test_make_root_of_a_space_with_moves_is_refused_if_a_further_call_changes_the_result`
