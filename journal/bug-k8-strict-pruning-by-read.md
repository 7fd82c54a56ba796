# One crash fails a correct search that prunes by `read` (open)

## How it showed

It was a documented limit. A model showed it with one crash: the job fails with `rolled_back_update_read`.

## Cause

A store of the value that the task has just read confirms nothing (R28).

## Attempts

These remedies were examined by reasoning; none was built.

| Remedy | Why it fails |
|---|---|
| Let that store confirm the value | `old = read(); update_min(x); if (old > x) expand();` makes the same calls with the same results, and has skipped its work. The failure would become a wrong answer; see the pattern `distance` in `repeated_search.cpp`. |
| Restore the last committed value | A read would miss an acknowledged update. |
| Restart from a snapshot | It may hold the same provisional value. |
| Repeat the round | The objects' state at its start is not kept, and committed additions cannot be undone. |

An automatic restart from the root tasks would be exact in a job without clients. It discards all saved work, which R25 leaves to `lifeline
restart --from-root`.

## Test

`test_strict_pruning_by_a_read_survives_a_crash`, an expected failure.
