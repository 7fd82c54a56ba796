# A leave disabled the cache of a running task

**Found by.** A model that tested the fixes.

**Symptom.** After another node's leave, a memoized task of 6 s had no result after 30 s.

**Cause.** The [first fix for lost entries](bug-cache-entry-of-lost-work-prunes-state.md) emptied the caches by starting a new
generation in the same stores. That suits a task that is rolled back, whose inserts are then dropped, but these tasks were still
wanted.

**Fix.** Each cache epoch has stores of its own. A worker changes to the current epoch when it takes a chunk, and keeps the
earlier stores until then.

**Cost.** A node can hold a cache more than once until its running bags end.

**Test.** `WorkerBoundTest.RunningTaskKeepsItsCacheWhileLaterChunksGetAnEmptyOne`
