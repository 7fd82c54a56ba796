# Tasks that drew from `rand` changed the root states of other workers

Found by a model that tested [the equal draws of `make_root`](calls-share-rand.md).

- **Symptom.** 60,818,963,378 for 61,734,205,756, without a fault. A space with moves calls `srand` and `rand` in `make_root`, and `rand` for the order of its moves.
- **Cause.** The lock of such a call excluded only other calls of `make_root`. The first worker's tasks took numbers out of the next worker's sequence.
- **Fix.** A `make_root` that uses a generator runs between batches, like one that sets a static variable. Making each task's draw wait for the lock was not built: it would deadlock a program that guards `rand` with a mutex.
- **Cost.** These calls already ran one at a time. Now the workers that have their state also pause, so a node with W workers starts W calls later.
- **Open.** A task of over 2 s, for which the call does not wait, and `--instances`, where the tasks of one instance disturb the `make_search` of another.
- **Tests.** `test_tasks_that_draw_do_not_change_the_root_state_of_another_worker`, and the expected failure `test_tasks_that_draw_do_not_change_another_instance`
