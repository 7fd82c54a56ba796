# Worker processes lacked the threads of main

**Found by** a model that tested 4558818.

**Symptom.** After one OpenMP region in `main`, a job of seven tasks hung without a message.

**Cause.** The template counted only the threads that began after `run_main`.

**Fix.** It takes its baseline before the constructors of the program. If `main` has left a thread, a file or shared memory, each worker is a new process.

**Cost.** `main` and `make_search` then run in each worker.

**Test.** `test_each_worker_has_its_own_state_of_main`.
