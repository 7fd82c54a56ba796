# A best-first search was slow in worker processes

Found by a model that tested 4558818.

- **Symptom.** Short tasks took 10 to 80 times as long as in threads, also in every Python search with that order.
- **Cause.** `BestFirstBag::process_tasks` returned after one state, and each call is a round trip to the process.
- **Fix.** It continues until the task limit, a signal, an order request or 4 ms. `golomb_ruler 10` is busy for 0.59 s in a process and 0.46 s in a thread (one run each, on a loaded host).
- **Cost.** One more reading of the clock for each state.
- **Test.** `test_best_first_order_runs_at_full_speed_in_worker_processes`.
