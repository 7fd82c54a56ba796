# SIGTERM to one worker process made an exception fail all instances

**Found by** a model that tested 0.4.0.

**Symptom.** A worker got SIGTERM and its node did not. A later exception of an instance failed the job.

**Cause.** The bag passed the exception on, because a notice may be its cause. The node had no notice, and so took it for the job's.

**Fix.** An exception says whether its process has had a notice or an interrupt. If the node has had none, that counts as a kill: the task runs again in a new process, where a real error recurs. This also covers a task outside instances whose system call the signal has interrupted. Ignoring the worker's own signal would fail an instance whose node gets its notice a moment later.

**Cost.** One repetition of the task.

**Test.** `test_exception_in_a_terminated_worker_fails_only_its_instance` and `test_task_that_a_signal_to_its_worker_interrupts_runs_again`.
