# One crash fails a correct search that prunes by `read` (open)

## How it showed

It was a documented limit. A model showed it with one crash: the job fails with `rolled_back_update_read`.

## Cause

A store of the value that the task has just read confirms nothing (R28).

## Why no fix is possible

The argument is by reasoning; no remedy was built. It assumes that every read returns an acknowledged update, that a crashed node leaves no trace
of its uncommitted tasks other than their operations, and that one crash does not start the job over.

Take two programs with one task, whose node crashes after `update_min` has stored `x`:

| Program | Task | Right result |
|---|---|---|
| Prunes strictly, as in the test | `old = read(); if (x <= old) { update_min(x); add(1); }` | 1 |
| Also counts improvements | `old = read(); if (x <= old) { update_min(x); add(x < old ? 2 : 1); }` | 2 |

Both repeated tasks read `x`, store `x` and add 1, so the histories are equal. The runtime can report 1 for both, or fail both. The first is
a wrong answer, so it fails both. A task whose result does not depend on who stored the value says so with `read_uncommitted`.

| Remedy | Why it fails |
|---|---|
| Restore the last committed value | A read would miss an acknowledged update. |
| Accept the store if the repeated task has changed the result | The second program does so too. |
| Restart from a snapshot | It may hold the same provisional value. |
| Repeat the round | The objects' state at its start is not kept, and committed additions cannot be undone. |

An automatic restart from the root tasks would be exact in a job without clients. It discards all saved work, which R25 leaves to `lifeline
restart --from-root`.

## Test

`test_strict_pruning_by_a_read_survives_a_crash`, an expected failure.
