# The maximum clique search

All times are from one AMD EPYC (family 26) virtual machine with 32 vCPUs that other jobs shared; single-thread
times vary by about 15%. Coloring counts are exact.

## Problem

A textbook bitset search spends about a microsecond per state. A skeleton state holds vectors and can be
serialized, so one state per coloring would cost as much as the coloring, and would rule out a kernel that keeps
its sets in registers.

## Kernel slices

A task runs a recursive kernel for a fixed number of colorings. If the kernel refutes the subproblem, the state has
no child. If it finds a clique or runs out of budget, it returns its stack, and only those levels become states.

- **Rejected on paper: a budgeted attempt that is discarded on failure.** About as many subtrees exceed the budget
  as there are budgets in the run, so half of all work would be repeated on hard graphs.
- The kernel only answers "is there a clique of k vertices?". Windows, ties and targets need no code in it.

| Budget, in 64-vertex colorings | 16,384 | 8,192 (chosen) | 4,096 | 2,048 |
|---|---|---|---|---|
| p_hat500-3 as 4 × 4: busy seconds (two runs) | 2.22, 2.10 | 2.25, 2.27 | 2.39, 2.40 | 2.57, 2.73 |
| The same: elapsed seconds | 0.223, 0.214 | 0.200, 0.202 | 0.206, 0.206 | 0.201, 0.218 |

**Wrong guess:** that the returned stack gives enough parallelism. Each sibling was produced by a further kernel
call on the parent, so the root's hundreds of branches formed a serial chain. A state that exceeds its budget now
divides its list of branch vertices.

| As 4 × 4, elapsed seconds | Serial siblings | Divided lists |
|---|---|---|
| sanr400_0.7 | 1.01 | 0.48 |
| p_hat500-3 | 1.35 | 0.22 |

Halving the list let a thief start in the middle of the search: brock400_1 did 1.04 to 1.25 times the sequential
task count (four runs, with time slices and a bound in shared memory). Cutting eighths off lists longer than 16
gave 0.82 to 1.12 (six runs). It makes 35% more tasks, and no measurable change in busy time.

## The bound

Greedy coloring fills k - 1 classes. Each remaining vertex is then tested by unit propagation, and is not branched
on if it conflicts with a set of classes that no other vertex has used. Each row changes one thing.

| Change | sanr400_0.7: colorings, seconds | p_hat500-3: colorings, seconds |
|---|---|---|
| Chosen design | 12.3 M, 6.1 | 1.09 M, 2.2 |
| Stop propagating at the first vertex that fails | 15.5 M, 6.1 | 1.46 M, 2.1 |
| Branch on the first vertex, not the last | 28.6 M, 13.0 | 15.9 M, 28.0 |
| Never sort a state's candidates again | 15.0 M, 6.5 | 1.19 M, 2.0 |
| Sort at every kernel call, not once per state | 12.3 M, 5.7 | 1.08 M, 2.1 |
| Scan the classes with scalar code, not AVX-512 | | 1.08 M, 4.2 |
| Branch-free conflict analysis (kept) | 12.3 M, 5.9 | 1.09 M, 2.0 |
| `-fno-tree-slp-vectorize`; clang 19 | 6.3; 5.5 | 1.9; 2.1 |

Only the branch order and the vector scan are outside the noise. The profile is dominated by the coloring loop, a
chain of `tzcnt`, load and `andn` per vertex with one mispredicted exit per class and word. Half of the time is at
two words per set, although the graphs have 7 or 8: that is the effect of compacting the matrix with `pext`, which
was not measured by itself. Coloring eight siblings in vector lanes might hide the latency; it was not built.

## Order by color

Ordering the vertices as successive maximum independent sets helps graphs that hide a good coloring, and ruins others.

| Seconds | By degree | By color | Classes / first solution | Classes of one vertex |
|---|---|---|---|---|
| gen400_p0.9_55 | over 25 | 0.01 | 55 / 55 | 0 |
| gen400_p0.9_65 | 1.87 | 0.01 | 66 / 65 | 1 |
| san400_0.7_3 | 0.18 | 0.04 | 22 / 18 | 0 |
| brock200_1 | 0.03 | 0.16 | 49 / 20 | 5 |
| sanr200_0.9 | 0.45 | over 25 | 76 / 41 | 12 |
| p_hat500-3 | 2.26 | over 25 | 124 / 50 | 19 |

A random graph can end with at most one single-vertex class by chance, so that test alone is unsafe. The order is
used only if the classes also number at most 1.5 times the first solution. That test fails after one class on
sanr400_0.7. Exact independent sets took 7.4 s on san1000, so they are limited to one kernel budget.

## Large graphs

Above 4,096 vertices the root is divided by ranges of the degeneracy order, and matrices are built only for one
vertex's lower neighbors.

| Change | Graph | CPU seconds before | After |
|---|---|---|---|
| Do not sort those neighbors by degree again | 6,000 vertices, density 1/8 | 10.4 | 6.0 |
| Extend the first solution beyond the 2,048 vertices of the tabu search | Complete, 4,096 vertices | over 26 | 0.3 |

A preferential-attachment graph with 10^6 vertices and 8 × 10^6 edges takes 3.9 s, parsing included.

## Against YewPar

On sanr400_0.7, YewPar's settings took these seconds (one run each, with free cores). docs/solvers.md has the
comparison.

| | Depth 1 | Depth 2 | Depth 3 | Stack stealing | Chunked | Budget 10^5 | Budget 10^6 |
|---|---|---|---|---|---|---|---|
| 1 × 16 | 5.7 | 5.0 | 17.5 | 5.6 | 5.7 | 18.8 | 7.0 |
| 4 × 4 | 6.6 | 6.5 | 8.8 | 8.8 | 19.1 | 16.6 | 8.6 |

## Testing the bound

A deliberately unsound bound, which reused color classes, passed every test of the optima: some other largest clique
nearly always survives. A test now checks that the branch vertices cover every clique, and catches it.

## What remains

The tabu search finds the optimum of sanr400_0.7 and p_hat700-3, but not that of brock400_1, which is built to hide
it. keller5 and C250.9 take more than 10 s on one core; incremental MaxSAT reasoning is the known next step.
