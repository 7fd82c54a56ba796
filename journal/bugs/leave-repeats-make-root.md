# Every leave repeated `make_root` on all workers

**Found by.** A model that tested the fixes.

**Symptom.** The manual promises one call for each thread.

**Cause.** The same first fix began a new execution of the phase, for which each worker makes a new bag.

**Fix.** [A cache epoch](leave-disables-cache-of-running-task.md) is separate from the execution.

**Cost.** None.

**Test.** The same test covers the epoch. No test counts the calls.
