# A repeated task must not see its own past

**Problem.** A task's result, children and solution lines commit with a checkpoint, but its proposals and blocking updates take effect at once.
After a rollback it found its own bound, pruned the tie, and the witness was gone. `tests/cluster/repeated_search.cpp` blocks the task that stores the
optimum, and the test removes its node. With 0.1.0, every pattern but `claim` finished with a wrong result and exit code 0: after a crash, a leave, an eviction and a
restart. The promise search lost 7 of 411 such solutions in a record of 50 s.

## The dropped checkpoint

The scenario came first. A joiner proposes while its requests and appends are blocked, so a staged checkpoint takes the proposal. A late report replaces its shard,
which drops that checkpoint, and the node crashes later. With 0.1.0, three of three seeds failed with "a committed task used the bound 2^62 - 1" (simulated). Two
changes remove it independently: a member now keeps one task shard for life, and R28 discards the bound in the view that takes the shard. So the scenario
now drops the checkpoint by a leave.

## Options for bounds

The first three columns are from a throwaway prototype.

| | 0.1.0 | Proposals wait for their checkpoint | Next worse value until the checkpoint |
|---|---|---|---|
| Wrong runs: a record without a witness, or `emit` of each improvement | 24 of 24 | 0 of 24 | 0 of 24 |
| The first of those with a blocking `update` | 12 of 12 | 11 of 12 | 0 of 12 |
| A long task that proposes only while there is no incumbent | 0 of 6 | 6 of 6 | 0 of 6 |
| The dropped checkpoint | 13 of 24 | Not run | 0 of 24 |
| Tasks of a search with a proposing task of 3 s | 7,466 | 12,894 | 7,426 |
| Median time for a bound to spread, one host | 1.1 ms | 1.4 ms | 1.2 ms |

The next worse value is not enough for floating-point values. Such searches prune with a tolerance, or compute a parent's bound in another order than the leaf's value.
Either skips one unit in the last place. A margin would need a scale, which the library does not know. The only bound that is safe for every comparison is one that
the task's first execution could have seen. So there are three parts:

| Part | What it gains by itself |
|---|---|
| R27: other workers get the next worse value | A solution that its task does not find again, as that of a heuristic, is still found in the tree. |
| R28: the record names its proposer, and a view that rolls that back restores the last committed value | Any tolerance is exact. It costs nothing without a fault. |
| The proposing worker gets the exact value, from a cell of its own | A task that recurses on its own bound prunes as before, and `sequential` visits the same tasks. Its later progress commits only with or after that task. |

Of 6,000 random seeds, one loses the optimum without R28, and none without R27, which only its scenarios reach. With both, none of 20,000 does, and 469 discard a record (simulated).

The mark is not a field of `Record`, whose encoding, type id and JSON form are released. It is an object in a hidden group of the store, so captures and snapshots
carry it without a new format. A snapshot of version 1 has no marks; type-ids.md says how they are made up. The skeletons copy the witness before they prune, and keep exact bounds.

**Wrong guess: a mark ends with its round.** No task of an earlier round is repeated, so I made the value exact in the next one. One seed in 20,000 lost the optimum: a
rolled-back heuristic had found a solution of a later round, whose tasks then pruned it. Marks now stay until a task confirms them.

## Cost

Measured on a host with more runnable threads than cores, alternating with 0.1.0.

| | 0.1.0 | Now |
|---|---|---|
| `get_cached_bound`, median of three runs | 1.11 ns | 0.98 ns |
| Time per task of N-Queens 15 above the recursion, one run | 0.74 ns | 0.38 ns, which is noise |
| `bound-echo` on four nodes, median | 1.21 ms | 1.20 ms |
| Tasks of `golomb_ruler 11` as 4 × 1, five runs | 17.9 to 18.2 M | 17.9 to 18.1 M |
| Tasks of `lattice_protein`, 21 beads, `sequential` | 681,294 | 681,294 |
| The same as 4 × 1, median and range of 31 runs | 0.80 M (0.62 to 1.15) | 0.83 M (0.65 to 1.15) |
| The same as 1 × 4 | 0.91 M (0.75 to 1.13) | 1.00 M (0.74 to 1.19) |
| 24 beads as 4 × 1, 15 runs | 7.9 M (7.3 to 9.0) | 8.4 M (6.8 to 10.6) |
| 24 beads as 1 × 4 | 8.6 M (7.8 to 9.4) | 8.6 M (7.4 to 9.7) |

That search has very many ties, and lasts tens to hundreds of milliseconds, so it shows the time to a confirmation. With fixed gaps of 20 ms between confirming checkpoints and of 10 ms between
flushes, the medians for 21 beads were 10% and 21% above those of 0.1.0, because improvements come in bursts. Both limits now allow a burst. Letting a node's other workers prune ties once the proposer
has published, before the commit, would be safe and would remove the rest on one node; it is not built.

## Pruning by `read`

Promise 3 forbids hiding an acknowledged update, so this cannot be made exact.

| Option | Verdict |
|---|---|
| Refuse a task that reads an object which tasks update | It refuses every test of promise 3, and every search that takes its answer from the object. |
| Defer a task's `update_min` to its checkpoint | Exact, but the update is no longer linearizable. |
| Log each task's reads, and replay them | Every read becomes a write, and a task has no identity. |
| Run each improving task twice, and compare | A correct task differs too, and an ancestor's pruning is missed. |
| **Fail a round that ends with a value which tasks have read and no committed task has stored** | Chosen. It needs no extra message without a provisional value, and never fails a job without a rollback. |

A repeated task that stores its value again confirms it, and a better value replaces it. The exception is `old = read(); update_min(x); if (old > x) expand();`, the
obvious replacement for the return value of `update_min`. It stores the value again and still skips the work, so a store after a read of the same value confirms nothing. The price
is that a correct search of that shape, or one with random updates, can fail after a crash. `read_uncommitted` is its remedy. The check is made in a second
wave, because the first can visit a home before a confirmation arrives. A round without transfers has only one wave, which can miss a read of an earlier round's value.

## The other operations

| Operation of a task | Finding |
|---|---|
| `update_min`, `update_max` | The previous value is the task's own update. The result converts to the value only through a `static_assert`, since `void` would give an error without a remedy. |
| A user's idempotent operation | `return set.insert(x).second` has the same fault. The home applies it twice when it changes the object. |
| `create` of a record with a value | A bound like any other, so it is provisional. |
| `get_cached_record` | It follows R28. |
| A `Client` | It throws on any thread that runs or was started by search code. |
| `claim`, `get_or_insert`, `add`, reads of accumulators and constants | Safe. |
| `find`, a user's read-only operation, or the existence of a register, as "visited" | A memo table makes the same calls. Only `check` detects it. |

## `check`

Random crashes rarely hit the one task that matters. Repeating each task alone misses a parent that prunes by its child's update, and repeating a whole round sees only final states,
so both run. A list of the objects that differed between the two executions would name every memo table. So further runs undo all objects but one, and the outcome decides. Each
run is a new process, since a static variable would carry over, and `fork` alone is unsafe after a parser has started threads.
