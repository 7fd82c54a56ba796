# The UTS kernel

A UTS task is one SHA-1 block, so the task rate is the hash rate minus the cost of the stack. All figures are
M tasks/s on one vCPU of an AMD EPYC (family 26, about 3.1 GHz), GCC 12, with no runtime. The host was shared, and
one binary ran at either about 110 or about 175, presumably depending on the sibling hardware thread (the VM hides
the topology and has no cycle counters). Medians of variants that ran side by side are given; differences under
15% are noise.

## The limit

Independent 512-bit additions or ternary logic take 0.088 ns each (4 per cycle), rotations 0.16 ns, and a
dependent addition 0.65 ns (2 cycles). A 24-byte message needs about 700 operations per 16 lanes, so the limit is
260 M/s on an uncontended core. One vector alone is a chain of 80 x 4 cycles, which limits it to 155 M/s.

| Hash only, no stack | Best sample | Sum of 16 concurrent processes |
|---|---|---|
| Unrolled, 1 vector | 160 | 2,033 |
| **Unrolled, 2 interleaved vectors** | 235 | **2,454** |
| Unrolled, 3 vectors | 248 | 2,137 |
| Schedule first, then loops of 5 rounds, 3 vectors | 213 | 2,296 |
| The same, 4 vectors | 226 | 2,365 |
| Loops of 5 rounds with the schedule in memory, 2 vectors | 167 | 1,562 |

Straight-line vector code slows from 0.080 ns per instruction at 320 instructions to 0.117 at 2,080, so I expected
loops to win. They did not: their loads and stores cost more than the smaller code saves.

## Design

- The stack is a structure of arrays of (state, depth, child interval). A batch hashes one child of each of the top
  128 frames, compacts the frames in place, and compresses the children that may have children into a buffer.
- Child counts come from integer thresholds, in a scalar pass over that buffer only (20% of the nodes of T1), with
  a 1,024-entry index. I did not build a vector search, which needs gathers.
- The thresholds use 113-bit `log`, `pow` and `sin`, because glibc selects its double versions by processor.
- With fewer than 32 frames, intervals are halved until the lanes are full. This covers a root with millions of
  children (140 M/s). A single pending child goes to the scalar kernel.
- A split halves the bottom 32 intervals and every interval above 100, and alternates the other frames, so a bag of
  single-child intervals splits evenly too.

## Each change

| Variant | T1 | T2 | T3 |
|---|---|---|---|
| First version | 101 | 84 | 110 |
| + rotate `b` before the round function, which then overwrites it without a copy | 110 | 103 | 149 |
| + select the table once per batch if all depths share it (**current**; affects T1 only) | 125 | 95 | 127 |
| Current, without the barrier against reassociation of the sums | 96 | 82 | 102 |
| Current, 1 vector instead of 2 | 109 | 92 | 125 |
| Current, 3 vectors | 95 | 83 | 107 |
| Current, batches of 32 | 98 | 91 | 117 |
| Current, batches of 256 | 112 | 88 | 119 |
| Current, batches of 512 | 117 | 90 | 131 |
| Best sample of the current version | 173 | 141 | 183 |
| `--kernel avx2`, with Highway's `Compress` | 12 | 10 | 13 |
| `--kernel avx2`, with a static permutation table | 29 | 27 | 30 |
| `--kernel avx2`, current | 39 | 37 | 41 |
| `--kernel scalar` | 9 | 9 | 9 |

T2 and T3 run the same code in the second and third rows, so their differences there show the noise. Highway
1.0.3's AVX2 `Compress` declares its 1 KiB table as a non-static local. `--kernel scalar` is off by default and
exists for comparisons with programs that have a scalar hash: the vector kernel's factor of about 13 is no gain of
the runtime.

## Narrow frontiers

I expected deep binomial trees to leave lanes empty. They do not: the stack size is a random walk that reaches
35,000 frames on T3L, and T3L ran at 121 against T1L's 113. A chain has one lane of work and runs at 4 to 13 M/s.
SHA-NI might help there; it was not built or measured, since no published tree has that shape.

## What remains

The best T1 sample is 67% of the limit and 74% of the bare hash. Siblings share five rounds and most of the
schedule, which I estimate at 15% for trees with a constant child count; not built.

## Other findings

- Under ASan with UBSan, the kernel did not compile in six minutes. Without UBSan and the use-after-scope check on
  this one file, it takes 19 s.
- A supercritical binomial tree can be infinite. The search fails with a named error at a depth that a finite
  subtree exceeds with a probability below 1e-40.
- `--task-duration-us` spins on the monotonic clock, checks the thread CPU clock, and carries the error over.
  16,000 tasks of 276 µs used 1.0013 times their nominal CPU time on a loaded host, the search loop included.
