# A task with many threads made its node a straggler

**Found by.** A model that tested e13a3b1.

**Symptom.** Each node that ran a task with over ten threads for each CPU was removed, and lost the task's progress.

**Cause.** The wait of a thread behind the node's own threads counted as CPU time that the node did not get.

**Fix.** A node's share is at least the part of its allowed CPUs that the whole process uses.

**Cost.** One read of the process clock for each sample. A quota of under a tenth of the allowed CPUs still counts as throttling, and the threads of a child process still count as foreign load.

**Test.** `test_task_with_many_threads_makes_no_straggler`
