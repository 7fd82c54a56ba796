# A "visited" entry of a table prunes the repetition of its task (open)

## How it showed

It was a documented limit. A model showed it with one crash: the job exits 0 with the result 0 instead of 1.

## Cause

An entry takes effect at once, and the result of its task only with a checkpoint.

## Attempts

These remedies were examined by reasoning; none was built.

| Remedy | Why it fails |
|---|---|
| Remove or hide the entries of rolled-back tasks | Task A inserts a key. Task B finds it, spawns C, and commits. A is rolled back. An acknowledged update must stay, so C must find the key, and the repeated A must not. Both make the same call, and a task of a `Bag` has no identity. |
| Fail a round in which a committed task has found such an entry | A correct memo table makes exactly the same calls, so nearly every crash would fail such a job. |
| Restart from a snapshot in that case | A snapshot holds the entries of tasks that were running at its capture, so the restart repeats the cause. |
| Restart the round or the job in that case | It takes back the updates of clients. A search with a memo table would restart at nearly every crash, and never end on a large cluster. |

The runtime sees the same history from a wrong program and from a correct one, and must finish the correct one. So no fix keeps both
linearizable tables and the crash tolerance of memo tables. `claim`, `spawn_unique` and `Cache` state the intent, and are exact.

## Test

`test_visited_mark_in_a_table_gives_no_wrong_result`, an expected failure.
