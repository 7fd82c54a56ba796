# `std::bad_alloc` in one instance failed the job

**Found by** a model that tested 0.4.0.

**Symptom.** One of 41 instances asked for 2^50 bytes. The job failed, also after `lifeline restart`.

**Cause.** The exception was passed on as a fault of the node, but a worker thread repeats nothing, and a worker process failed the job after three attempts.

**Fix.** It fails its instance. A worker process first ends, and only the repetition in a new process fails the instance. The merge of two results still passes it on, since it may affect only one replica.

**Cost.** On threads, an instance also fails if another one has taken the memory.

**Test.** `test_failed_allocation_fails_only_its_instance`, beside `test_worker_process_without_memory_fails_no_instance`.
