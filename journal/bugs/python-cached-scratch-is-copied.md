# Tasks got copies of cached scratch memory and solvers

Found by a model that tested 023eaf64, which caused it. No release has it.

- **Symptom.** A task held a model with a cached array and a cached view of it, and the result was 0 for 256. A cached solver in a wrapper with a counter, or in a dict, failed the job with "cannot pickle".
  A cached table of 40 MB took a job from 3 s to over 40 s.
- **Cause.** The fix of [the shared cached value](python-cached-value-is-shared.md) compared that value at each spawn, and copied its owner after a change. A copy separates a view from its array, and a solver has none.
  An existing test had failed on this, and its write to a cached dict was removed with that fix.
- **Fix.** A cached value is no state of its owner again. The test has its write back. The snapshots of cached values remain, for the check of set-up code and the equality of cached instances.
- **Cost.** The older wrong answer is open again.
- **Test.** `test_task_may_hold_a_model_with_cached_scratch_memory_or_a_cached_solver`, `test_moved_task_holds_the_unchanged_objects_and_functions`. No test covers the time of the large table.
