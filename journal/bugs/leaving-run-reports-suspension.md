# `run` reported a suspension of a running job

**Found by** a model that tested e13a3b1.

**Symptom.** After SIGTERM, a `run` that had only added a node exited 75 with "the job is suspended".

**Cause.** It assumed that its nodes were the only ones.

**Fix.** Without a stored end of the run, it asks the contacts first.

**Cost.** Up to 5 s at the exit, if contacts are silent.

**Test.** `test_launcher_that_leaves_a_running_job_exits_0`.
