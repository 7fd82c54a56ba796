# A node with full caches aborted under `ulimit -d`

**Found by.** A model that tested [the fix for `ulimit -d`](data-limit.md).

**Symptom.** With 32 workers and a limit of 512 MiB, a thread could not start, and the node aborted at 148 MiB of resident memory.

**Cause.** Each worker had its own malloc arena. An arena keeps its peak size mapped, so the arenas mapped about twice their resident memory.
The caches also left nothing for the stacks of later threads.

**Fix.** A node has one arena per 512 MiB of the limit, and caches count only half of the free heap as available. The node now peaks at about 430 MiB.

**Failed attempt.** With smaller caches alone, the node still aborted.

**Cost.** Under a tight limit, caches have half the size, and threads share the locks of arenas. On a loaded host, a search that fills caches with
32 workers took 7.7 s of CPU time with one arena, and 6.5 s without a limit. Idle cores were not measured, and may contend more.

**Test.** `test_caches_fit_into_the_data_limit[data-512-32]`.
