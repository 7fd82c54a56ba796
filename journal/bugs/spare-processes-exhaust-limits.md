# Spare worker processes exhausted the memory and the process ids

**Found by** a model that tested 0.4.0.

**Symptom.** Three nodes with one solver of 300 MiB each shared 1,400 MiB. The kernel killed 321 processes in 60 s, and the job had no result. Under a `pids.max` of 75, nodes exited or the job failed.

**Cause.** Each spare thread forks a process, which calls `make_worker`. The limit of spare threads saw only the node's own memory, and a lost process was replaced at once.

**Fix.** A spare starts only if all spares, each as large as the private memory of the largest worker, take at most an eighth of the available memory, and likewise for the process ids of the control group. An eighth leaves room for nodes that share a limit and decide at the same time.
For limits that cannot be read, such as `ulimit -u`, and for workers that grow later: a thread whose process is killed or cannot be forked gives its chunk back and ends, if the node has any spare thread. None starts for 10 s. Any other failed fork frees the reserve of threads.

**Cost.** With large workers, or fewer than about 110 free process ids, the cores idle while tasks wait for objects.

**Test.** `test_spare_worker_processes_stay_within_the_memory_limit`, `test_thread_that_ends_with_its_spare_process_loses_no_task` and `AvailableMemoryTest.CountsThePidsOfTheTightestGroup`.

**Open.** Under a `pids.max` of 75, [nodes still exit](thread-reserves-share-a-limit.md).
