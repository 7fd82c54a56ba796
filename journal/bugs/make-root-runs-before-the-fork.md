# Worker processes shared what a solver initialized in `make_root`

Found by a model that tested 43243760, which caused it. No release has it.

- **Symptom.** 878,075 and 786,315 for 1,572,352, with `is_thread_safe = false` and a solver whose first call names a scratch file by its process id.
- **Cause.** The fix for [the writes of `make_root`](make-root-fills-static-variable.md) made it a part of the construction, which precedes the fork.
- **Fix.** Each worker process calls `make_root` after the fork. The first fix did so only with `is_thread_safe = false`, and `LIFELINE_WORKER_PROCESSES=1` still gave 0 for 16.
- **Cost.** Each worker process spends that time, and holds its own root and tables. With `is_thread_safe = false`, the nodes cannot compare those as derived data.
- **Regression.** A tester found that the forced processes did not compare them either, and gave 1639 for 1024 or 2048. Their node now constructs the search as with threads: `test_forced_worker_processes_compare_the_declared_variable_of_make_root`.
- **Test.** `test_worker_processes_do_not_share_the_scratch_file_of_a_solver_in_make_root`, `test_forced_worker_processes_do_not_share_the_scratch_file_of_a_solver`
