# Folds

## Problem

Counting with independent components, as in #SAT or a lattice gas, is a sum of products. A task returns nothing to its parent, so users cut the tree at a fixed depth, below which
nothing was balanced. The goal is a skeleton with no cutoff and no change to the protocol, at 1.2 times its recursion.

## Where a value waits for its siblings

| Option | Outcome |
|---|---|
| A replicated object for each split state | Not built. It frees the memory at once, but needs exactly-once updates that release a task, which is a new protocol. |
| Records in the `Result`, with one slot for each child | It would allow an ordered fold, but a state with 10^9 children would keep a value for each. |
| Credit, as a random token that is split by exclusive or | It needs a generator in forked workers, and completion is only probable. |
| **Records in the `Result` that count their parts** | Chosen. Whoever exhausts the cursor knows the total, so records may arrive in any order. The operation must be associative and commutative, like any other result's. |

The operation is a small value of its own, and no member of the space, because `Result::combine` has no space, and must reduce complete records. A record then needs no state either.
A Python operation needs the interpreter, so those records are only collected, and reduced by `report`.

## Splitting

`split` cannot call the space, so it cannot tell whether a cursor has another child. In a binary tree, half of the frames on the path have none, and each would cost a steal.
So a batch ends by making four children of the oldest frames in advance. Those frames stay in the bag, and become records only if a part is really missing when they end.
Giving away every second frame, as the other skeletons do, would make half of the path into records at each steal.

Records that remain in the nodes' results, in a model with random steals among 400 nodes, for each steal: 1.9 and 114 bytes for the lattice gas, 1.7 and 110 for a random tree with
up to four children, and 3.2 and 203 for a thin one. Sixteen nodes gave the same.

## The inner loop

One worker against the recursion, as the ratio of the fastest CPU times on a loaded host, with g++ 12:

| Variant | Lattice gas, 5.6 ns per state | Fibonacci, 2.5 ns |
|---|---|---|
| An explicit stack | 1.90 | 1.31 |
| A real recursion that saves its frames when it must stop | 1.74 | 1.38 |
| The same with `flatten` | 1.30 | 1.21 |
| The same, and the example has no optional key | 1.18 to 1.25 | 1.19 |

**A false result:** the second row first measured 1.05. Its further calls of `make_next_child` had stopped the compiler from inlining that function into the plain recursion too, which
then took 10 ns. Both sides now have `flatten`. With clang 19, the last row is 1.44 and 1.13.

States that own memory keep the explicit stack, whose slots keep their capacity.
