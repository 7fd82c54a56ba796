# The skeletons

## One state type

A separate child generator would need its own serialization and a reference to its parent. Here the state records
its own progress, so a frame is self-contained, and any subset of a stack is a bag. Enumeration and branch-and-bound
are two visitors of that bag, and a decision search is a branch-and-bound with a target.

A deterministic witness is the least optimal witness, which is a window of 0 with a list of one. The first optimum
in search order would prune more ties, but it is not defined when the tree depends on the bound, as the clique
solver's does.

## Splitting

- **Give away the bottom frame only.** The thief starts at the far end of the search, and a frame that turns out to
  be exhausted wastes a steal. Not built.
- **Give both sides a copy of the frame, with alternate children.** This needs the same children on both sides,
  which fails when they depend on the bound or on floating-point code. Not built.
- **Give away every second frame.** Chosen. Both sides continue near the current position.

A frame with very many small children would pass from thief to thief, one child per steal. It therefore produces
children in batches, which grow fourfold with each steal and halve with each use.

## Search order

Task counts relative to `sequential`. For these runs the bound was shared through memory, without delay.

| | Golomb ruler, 12 marks: 1 × 16 | 4 × 4 | brock400_1: 1 × 16 | 4 × 4 |
|---|---|---|---|---|
| The bound travels only with stolen bags | 1.67 | 1.77 | | 1.48 |
| Shared bound; priorities order the idle workers' choices | 0.90, 0.89 | 0.85, 0.90 | 1.32 | 0.93, 1.13 |
| Also, each worker returns its bag to the pool every 20 ms | 0.94, 0.95 | 0.88, 1.07 | 0.99 | 1.20, 1.09 |
| The same, every 2 ms | 0.99, 0.99 | 0.94, 0.97 | 1.01 | 1.25, 1.04 |

**Wrong guess:** that priorities suffice. They act only when a worker is idle, so a worker that took a late subtree
at the start kept it to the end. Time slices make one node follow the sequential order. Between nodes the order
still depends on the size of the stolen parts (journal/clique.md). Steal requests that carry a priority would close
that gap; steal-cost.md has their figures.

## Bounds and witnesses (R11)

A node can propose a solution, and crash before the checkpoint that holds it. Its task is then repeated and pruned
by its own bound. Reading the record after the search would cost a further phase. Instead a worker copies the cached
record's witness into its partial result before it prunes with the value, so the pruning and the witness commit
together.

## Cost per task

Langford sequences of 13 pairs have 147 M states. Plain recursion takes 6.6 ns per state. The skeleton took 15.1 ns,
and 12.3 ns once the stack pointers stayed in registers (medians of three, on a loaded machine). A leaf costs a push,
a failed `make_next_child` and a pop.
