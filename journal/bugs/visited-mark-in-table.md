# A "visited" entry of a table prunes the repetition of its task (open)

## How it showed

It was a documented limit. A model showed it with one crash: the job exits 0 with the result 0 instead of 1.

## Cause

An entry takes effect at once, and the result of its task only with a checkpoint.

## Why no fix is possible

The argument is by reasoning; no remedy was built. It assumes three promises:

1. Every read returns an acknowledged update.
2. One tolerated crash of a correct program neither fails the job nor starts it over.
3. A crashed node leaves no trace of its uncommitted tasks, other than their operations on objects.

Take two programs with one task, whose node crashes after the insertion is acknowledged:

| Program | Task | Right result |
|---|---|---|
| Visited | `if (!find(k)) { get_or_insert(k, true); add(1); }` | 1 |
| Memo | `if (!find(k)) { get_or_insert(k, true); }` | 0 |

By 3, the survivors have the same state for both. By 1, the repeated `find` returns the entry, so both tasks add nothing, and the whole history is
equal. By 2, Memo must report 0, so Visited does too. That excludes a detection as well as a repair.

| Remedy | The promise that it gives up |
|---|---|
| Hide the entries of rolled-back tasks | 1. A committed task may have found the entry, and spawned a child that relies on it. |
| Also delay that task's checkpoint until the inserting task commits, and roll both back together | 1 for clients. A long task would also hold back the checkpoints and leaves of all its readers. |
| Hide the entry only from the repetition of the task that inserted it, as set-up code gets its earlier answers again | 1, for that read. A task also has no identity: two tasks can have equal bytes, a `Bag` shows no single tasks, and a repeated subtree differs once a bound has improved. |
| Run the repeated task twice, with and without the entry, and compare its outputs | 1, in the second execution, whose other operations and side effects are real. |
| Fail the job, or restart it from the root tasks, if a task finds such an entry | 2, at nearly every crash of a search with a memo table. A snapshot does not help, since it holds the entries of running tasks. |

`claim`, `spawn_unique` and `Cache` state the intent, and are exact. `check` detects the mistake, because it sees both executions.

## Test

`test_visited_mark_in_a_table_gives_no_wrong_result`, an expected failure.
