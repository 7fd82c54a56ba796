# The K best solutions

## Problem

To get the 20 best solutions, a user had to guess a window. A full `--max-solutions` list pruned nothing, so on Golomb rulers with 7 marks
a window of 50 cost about 6,000 times the tasks of the window of 2 that holds them. Pruning by the Kth value needs that value for the whole job, and
K distinct solutions must stand behind it whatever crashes. A counter of values would count a repeated task's solution twice.

## Options

| Option | Outcome |
|---|---|
| Each worker prunes by its own list | Needs no protocol, but W workers prune by about the (W × K)th value. Searches with rounds use it, because an object outlives a round. |
| An accumulator of the K best, read at the end | Not built. The report would need a set-up phase, which changes the phases of stored jobs, and accumulators have no cached, pushed value. |
| A record whose value is the Kth value, and whose witness is the list | Not built. Nothing is shared until one worker has K solutions, and with ties a better solution leaves the value unchanged, so it never spreads. |
| A record whose value is a version number, and whose witness is the list | Chosen. |

A worker merges each version that it sees into its own copy, and proposes a higher version if it holds more. That is a state-based CRDT over a
last-writer-wins register, so a lost or overwritten proposal costs only time. The worker adds every adopted solution to its own result first, as it does
with the incumbent, so no new protocol is needed. The exchange runs at the start of a batch and at a new solution, never per task. It is limited to 1% of a worker's time.

A list keeps ties: the threshold is the last value itself, not the next better one. The list is then the same in every run, at the price of searching subtrees that can only tie.

| Golomb rulers, 20 solutions (one run each) | Tasks |
|---|---|
| 7 marks, sequential: `--window 2`; `--window 50` | 6,038; 6,638 |
| 11 marks, 4 nodes of 1 worker: `--best 20`, whose last value is 2 above the optimum; `--window 4` in release 0.3 | 39.4 M; 49.2 M |

## Rounding

`--window 0` listed 2 of 100 optima of a floating-point objective, because equal sums in another order differ in their last bits. A relative tolerance alone
fails for an optimum of 0 by cancellation, and 10^-9 would merge distinct integers from 10^9 on. So the default is 10^-12 × max(1, |value|), and
`--objective-tolerance` replaces it for objectives in very small units.

## Invalid bounds

`check` compares each visited solution with the bounds that its ancestors had. Comparing at the solution with the states on the stack does not work:
a state has advanced by then, and its bound describes only the remaining children. A test of a flag would cost every search a branch per child, so the traversal is
compiled a second time, with a verifying visitor.
