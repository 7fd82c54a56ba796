# Workers drew the same NumPy random numbers

**Found by** a model that tested 4558818.

**Symptom.** About 260 of 1,024 unseeded samples on four workers were distinct.

**Cause.** Unlike `random`, NumPy does not reseed its global generator in a fork.

**Fix.** An unused generator is reseeded in each worker. With a used one, or with `process_state`, each worker loads the search itself.

**Cost.** In those two cases, the loading time and memory in each worker.

**Test.** `test_workers_draw_equal_numbers_only_with_a_seed`, `test_each_worker_creates_its_own_process_state`.
