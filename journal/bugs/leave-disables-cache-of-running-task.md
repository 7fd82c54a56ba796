# A leave disabled the cache of a running task

**Found by.** A model that tested the fixes.

**Symptom.** After another node's leave, a memoized task of 6 s had no result after 30 s.

**Cause.** The [first fix for lost entries](cache-entry-of-lost-work-prunes-state.md) emptied the caches by starting a new
generation in the same stores. That suits a task that is rolled back, whose inserts are then dropped, but these tasks were still
wanted.

**Fix.** Each cache epoch has a partition of the one store. A worker changes to the current epoch when it takes a chunk, and keeps the
earlier partition until then. A bucket adds the partition to the 7-bit tag of a key, so entries are no larger. A partition that no worker holds is
cleared and reused.

**Failed attempt.** A store for each epoch took 205 MiB for a limit of 32 MiB with 12 workers.

**Cost.** One pass over the cache after each leave or crash. A node whose threads are in over 128 epochs at once starts a second store.

**Test.** `WorkerBoundTest.RunningTaskKeepsItsCacheWhileLaterChunksGetAnEmptyOne`, `WorkersOfManyEpochsSeeOnlyTheirOwnEntries`,
`NodeCaches.TasksThatOutlastLeavesStayWithinTheLimitOfOneCache`
