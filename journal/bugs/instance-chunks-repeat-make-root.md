# Each chunk and progress report of an instance repeated `make_root`

Found by a model that tested 8ce8c22c. That commit and c87a65d0 caused it. The fixed cases are in no release.

- **Symptom.** In a program with any `thread_local` variable, two instances of 2.5 s with a `make_root` of 0.5 s had no result after 20 s. With 32 instances and 0.2 s, lines came 11 to 13 s late.
- **Cause.** [Each chunk got a new thread](instance-threads-have-wrong-variables.md), which called `make_root`. A worker releases all other tasks before one of 5 ms or more, so such tasks become chunks of their own. Each progress report also called it for every running instance in turn.
- **Fix.** As in a job of its own, `make_root` is repeated only if it changes a `thread_local` variable. A worker then keeps the threads of its last 4 instances. The calls for progress reports count against their tenth of the time.
- **Not chosen.** A piece that keeps its tasks until it has amortized `make_root` would hold them behind a task of any length. A thread kept for a space with moves would call `make_root` twice, unless its bag and the bag's caches were kept too.
- **Cost.** Up to 4 further threads for each worker, with their variables and searches. With a slow `make_root`, `status` shows the bounds of some instances later, or never if it sets such a variable.
- **Open.** Each chunk of a space with moves still calls `make_root`, and each new thread calls `make_worker`: `test_worker_calls_make_root_once_for_an_instance_with_moves`.
- **Test.** `test_chunks_and_progress_reports_of_an_instance_do_not_repeat_make_root`

Calls of `make_root` for paths of 10 ms tasks, with one worker for each instance. Each is one run on a loaded host.

| Instances | Tasks of each | `make_root` | Sets a variable | Before | After |
|---|---|---|---|---|---|
| 2 | 200 | 500 ms | No | 76 | 5 |
| 2 | 200 | 500 ms | Yes | 155 | 10 |
| 32 | 800 | 30 ms | No | 1,691 | 64 |
| 32 | 800 | 30 ms | Yes | 1,450 | 369 |

**A regression of this fix.** A second model got 112 to 124 for 128 if `make_search` threw for other lines. The failed instance left the flag for a thread without the root's variables set, so a reused thread repeated `make_root`.
That call changed nothing, and the node concluded that no thread needs it. Reusing a thread now clears the flag. `test_failed_instances_do_not_remove_the_root_variables_of_others` failed in four of four runs without that.
