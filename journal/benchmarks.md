# What the peers of the benchmark are

The goals were set against peers with the reference scalar hash and one library task per tree node. A lead over those says
little about the runtime, since the vector kernel alone is 17 times faster than the scalar hash.

| Option for the oneTBB, OpenMP and MPI programs | Verdict |
|---|---|
| One library task per tree node | Kept for N-Queens, which measures that cost: 33 to 49 ns in oneTBB, 15 ns in OpenMP. Not built for UTS. |
| The frame stack and kernels of `lifeline-uts`, split only when a thread lacks work | Chosen for UTS. They reach 94 to 97% of the limit with the scalar hash, so "half the best peer's loss" is below the noise on one node. |

The limit gives each thread its own copy of the tree, because no static partition balances a binomial tree.

Crash latency is measured on a chain of tasks. In a wide tree, recovered tasks wait behind other work, which hides the latency.

## What went wrong

- The only AVX-512 machine was shared, and waiting for a low load average failed twice. Both geometric series ran at a load
  average of 70 to 95. In both, 1 x 16 was slower than OpenMP with the same kernel (medians of 0.38 and 0.60 times). On T3XXL
  it was level. The cause was not found.
- YewPar counted 42,279,691 of T3L's 111,345,631 nodes, so it has no figure there. On T1L it took 1.41 s with
  `stacksteal --chunked`, 1.61 and 1.51 s with `depthbounded` at depths 4 and 6, and 1.67 s with `budget -b 100000`.
- Linux carries the peak resident size across `exec`, so no figure is below the interpreter's 17 MiB.
