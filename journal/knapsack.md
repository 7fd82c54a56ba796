# The knapsack search

## Problem

Depth-first search with the linear bound is exponential on correlated instances and on equal items, which dynamic
programming solves in milliseconds. Dynamic programming needs exponential memory once the coefficients are large,
and does not parallelize as a tree.

## Options

- **States that hold a Pareto list and split it when it is full.** Rejected on paper: the halves lose their mutual
  dominance and each grows back, and checkpoints would carry megabytes per state.
- **A core table, then a tree over the other items.** Chosen. If the table proves the optimum, the tree is one task.
  Otherwise each state is a set of flips outside the core, completed by one lookup: meet in the middle with bounded
  memory. Nodes recompute the table instead of receiving it. They do so in their first task, because the network
  thread may construct the search too.

## Measurements

Seconds on one core of an AMD EPYC (family 26), parsing included. R is the range of the weights, and the capacity is
half of their sum. One instance each.

| Family | 10,000 items, R = 10^4 | 1,000 items, R = 10^7 | 100 items, R = 10^12 |
|---|---|---|---|
| Uncorrelated; weakly correlated | 0.01; 0.01 | 0.003; 0.003 | 0.003; 0.003 |
| Strongly correlated; inverse; almost | 0.06; 0.05; 0.26 | 0.03; 0.03; 0.17 | 0.003; 0.35; 0.003 |
| Subset sum | 0.01 | 0.03 | 0.73 |
| Spanner; multiple strongly correlated; circle | 0.02; 0.46; 0.63 | 0.004; 0.003; 0.07 | 0.004; 0.003; 0.002 |
| Profit ceiling | 0.01 | 0.03 | over 15 |

A million uncorrelated items take 1.0 s, and a million strongly correlated ones 0.7 s.

| Change | Instance | Before | After |
|---|---|---|---|
| On equal reduced costs, alternate additions and removals; prune by the extremes of the remaining flips (together) | Subset sum, 100 items | over 15 | 1.43 |
| A directory over the table's weights, in place of a binary search | The same | 1.43 | 0.73 |
| | Subset sum, 46 items, R = 10^16 | over 15 | 8.8 |

The first order put all removals first, so the search wandered far below the capacity, where no table entry helps.

## What remains

A lookup still takes about 500 ns, in cache and TLB misses on a 100 MB table. Profit ceiling instances with huge
coefficients are subset-sum problems with a loose bound, and need a cluster. The dynamic program runs in one task
on one worker.
