# A task that restarted its interrupted call never ended

## How it showed

A model that tested splitting by age found it before its release. A solver polled `should_split` in its termination callback, and the task spawned the interrupted item again. Two items of 2 s gave no result in 30 s.

## Cause

Each attempt was split at the first checkpoint after 0.5 s. Only splits on demand had a backoff.

## Fix

Each worker has a minimum age (`SplitBackoff`), which it updates after each batch of at least 0.5 s.

| The batch | Minimum age | Reason |
|---|---|---|
| Had the same chunk as a recent one | At least twice its duration | The task has started again. |
| Left one successor | Grows by a quarter of its duration | A remainder cannot be told from the same call with another seed. |
| Left several | Halves | The parts are smaller, so such splits end. |
| Left several, for the ninth time since tasks have completed in 125 ms | Grows by a quarter of its duration | All parts but one may be empty. |

Doubling after every split was not built: a crash would repeat up to half of a task that splits as documented. Doubling only for a single successor misses a task that also spawns an empty part.
The state is not stolen with a task, which would change the format of chunks. So each worker that gets the task restarts it a few times.

The first version lacked the last row, so a task that spawned different bytes in every attempt, together with an empty part, still never ended. Growing after every split would also end it, but a crash would then repeat
up to a quarter of any long job. A task that halves its range reaches parts that complete, and those reset the count.

## Cost

A crash repeats up to a quarter of the run time of a task that spawns its remainder as one task. One virtual call for each batch, which was not measured.

## Test

`test_task_that_restarts_after_each_split_by_age_ends`.
