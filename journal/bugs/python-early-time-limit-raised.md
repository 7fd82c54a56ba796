# A time limit during the loading of a search raised an error

**Found by** the generator of Python scripts (a model wrote it), on a loaded machine.

**Symptom.** `run` and `submit(...).wait()` raised `JobError: no job has started` instead of returning the state `suspended`. 0.4.0 has it too.

**Cause.** They asked `lifeline status`, which has no status for a job without a run.

**Fix.** They return the state `suspended` with 0 tasks, and the same call starts the job.

**Test.** tests/python/test_early_time_limit.py.
