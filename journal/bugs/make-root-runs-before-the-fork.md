# Worker processes shared what a solver initialized in `make_root`

Found by a model that tested 43243760, which caused it. No release has it.

- **Symptom.** 878,075 and 786,315 for 1,572,352, with `is_thread_safe = false` and a solver whose first call names a scratch file by its process id.
- **Cause.** The fix for [the writes of `make_root`](make-root-fills-static-variable.md) made it a part of the construction, which precedes the fork.
- **Fix.** With `is_thread_safe = false`, each worker process calls `make_root` after the fork.
- **Cost.** Each worker process spends that time, and holds its own root and tables. `combine` in the node does not see their values, and the nodes cannot compare them as derived data.
- **Open.** `LIFELINE_WORKER_PROCESSES=1` still forks after `make_root`, since only the declaration defers it: `test_forced_worker_processes_do_not_share_the_scratch_file_of_a_solver`.
- **Test.** `test_worker_processes_do_not_share_the_scratch_file_of_a_solver_in_make_root`
