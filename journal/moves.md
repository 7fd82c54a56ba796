# Skeletons that change one state in place, and skeletons with keys

A search that changes a large state and undoes the change ran 20 times slower than its recursion when it was ported by copying or by
hand-written replay. The goal is 1.15 times, with no cutoff. All figures are from a 32-vCPU KVM guest (AMD EPYC, family 26) with a load average
of 30 to 85. One thread's speed there varies by a factor of 1.8 with the load of its sibling, so a cell is the ratio of the fastest runs, unless marked.

## Interface

| Option | Verdict |
|---|---|
| `get_moves(state)` returns a range | Rejected on paper. To save a lazy range, its remaining moves must be listed with the state of that level, so every interruption would undo and redo the whole path. |
| A cursor, and one move at a time | Chosen. It is serializable as it is, and matches `make_next_child`. |
| `apply_move` stores its undo data in the move | Rejected on paper. A replay would apply a move that already has such data, and the data would travel. |
| `apply_move` returns a record | Chosen. A replay makes it again, so it need not be serializable. |
| A path of child indices | Rejected. The moves may depend on the threshold, so an index does not identify one. |

## Traversal

The explicit stack of the other form costs 5.7 ns per state on Langford (skeletons.md), which is more than the whole recursion of the cheap
cases here. So the fast path is a real recursion. When it must stop, each level saves its cursor and move as it returns, and undoes nothing.
The saved levels become frames of the same `FrameStack` as in the other form, which supplies splitting, batches of children and priorities.
The outer loop starts a new recursion for each remaining child. A level is saved once at most, so interruptions cost O(1) per task at any
depth, and the same mechanism bounds the call stack at 512 KiB.

`skeleton-benchmark`, one worker, CPU time against the recursion:

| Variant | subsets | queens | walks | deep tree | coloring | tour | tour, slower bound |
|---|---|---|---|---|---|---|---|
| Recursion, ns per state | 3.0 | 10.7 | 4.3 | 10.6 | 54 | 7.2 | 40 |
| One call per state, an incumbent check per child (median of 3) | 1.13 | 1.28 | 1.14 | 1.19 | 1.13 | 1.92 | 1.05 |
| A leaf costs no call; the incumbent is checked once per inner state | 0.86 | 1.34 | 0.91 | 1.85 | 1.08 | 1.12 | 1.11 |
| The same, both sides with `-fno-tree-slp-vectorize` | 0.93 | 1.10 | 0.89 | 1.07 | 1.32 | 1.15 | 1.04 |
| The same with `-O2` | 0.94 | 0.86 | 0.89 | 1.65 | 1.09 | 1.14 | 1.36 |
| The same with clang 19 | 1.55 | 1.19 | 0.98 | 2.17 | 1.04 | 1.08 | 1.04 |
| Cursors and moves above 8 bytes by reference | 0.90 | 1.33 | 0.93 | 1.93 | 1.40 | 1.08 | 1.09 |
| A compiler barrier around the inlined child | 2.83 | 1.44 | 0.89 | 1.86 | 1.19 | 1.14 | 1.06 |
| One call per state again, with the cheaper incumbent check | 2.51 | 1.24 | 1.33 | 0.93 | 1.11 | 1.18 | 1.09 |
| A state of up to 16 bytes by value, stored to memory after every move (median) | 2.00 | 1.09 | 0.94 | 1.72 | 1.07 | 1.14 | 1.05 |
| **The same, stored only when a level returns** (median) | 0.87 | 1.03 | 0.89 | 1.09 | 1.01 | 0.93 | 1.03 |
| That with `-O2` (median) | 0.78 | 0.76 | 0.97 | 1.04 | 1.08 | 0.96 | 1.02 |
| That with clang 19 (median) | 1.18 | 1.08 | 0.95 | 1.28 | 1.06 | 0.90 | 0.97 |

The scattered values of 1.3 to 1.4 in the columns with slow states did not repeat, and are probably noise. Those of queens and the deep tree are not. Their states have 16 bytes,
and the vectorizer loads neighboring fields as one vector just after they were stored one by one, which stalls the load. Which side that hits depends on
the inlining. **Wrong guess:** that the deep tree loses by saving levels. The outer loop has 3% of the samples.

Turning the vectorizer off for the recursion would also slow down inlined bit-set code, and was not tried. Passing a small state by value removes the memory accesses instead. Both
`apply_move` and `undo_move` still run, and each level returns its copy, so a faulty undo reaches `check`. The price is that a failure report has no JSON of such a state; `replay` prints its path.

## Branch-and-bound as 4 × 1

`tour-search`, CPU-seconds of all processes against `--recursion`. The goals are 1.05 and 1.15.

| States | Recursion | 4 × 1 | Tasks against `sequential` |
|---|---|---|---|
| `13 --bound-repeat-count 11000`, 50 µs | 13.7 | 14.7 | 1.015 |
| `20 --bound-repeat-count 10`, 35 to 50 ns, copied | 6.5 and 9.2 | 10.7 | 1.08 |
| The same with `--moves` | 7.3 and 9.5 | 9.8 | 1.05 |

Both are missed. The copying form takes 1.14 times the recursion on one thread, with states of 24 ns. In a profile of the first row, the network threads have 6% of the samples. These jobs last
about three seconds, and the requests for earlier subtrees are most frequent in a young round.

## What a steal costs

A part takes a copy of the path, so it costs O(depth). `size()` counts paths, not frames: otherwise the runtime would cut a deep stack into chunks of
8 KiB, each with its own copy of the path. A worker keeps its state between chunks, also across the time slices of an ordered search, and replays
only what follows the common prefix.

**A fault of both forms.** A state whose children are all leaves was alone on the stack whenever the worker paused, and one frame cannot be split. It spread only
while earlier steals had raised its batch size. A traversal now makes the next child before it returns.

## Verifying `undo_move`

Comparing the state after every undo would make `check` 10^5 times slower for a state of 1 MB. Random samples would miss a rare fault. Instead `check` verifies every
move for 100 ms, which names the move of a systematic fault, and afterwards only the moves of the root, which covers all others unless two faults cancel.

## Room for a proven bound

With moves, `get_bound` is called once per state, since the state does not record its progress. Every frame keeps that value, and an unvisited frame has
its parent's. So the bound of a bag is the best one of its frames, and needs no state.

## Keys

A state with a key is spawned as a bag of one frame.

- The root must pass through its key too, or a cycle would visit it twice. Registering its key with an empty bag is not enough, since a descendant's record may
  reach that owner first.
- The spawned bag carries no best value. A spawn survives the rollback of its task, and the witness in that task's result does not (R11).
- Such a bag has no priority. The position of a state in the sequential order depends on which duplicate won.
- With moves, the recursion stops after each state, because a spawn needs the path.

`shortest_tour 18` has 1.1 M keys, and runs 17 M tasks in `sequential` and 12 to 15 M on four workers. The probable cause is that a queued state still runs after one with a lower cost has arrived,
and its children then improve their keys in turn.
