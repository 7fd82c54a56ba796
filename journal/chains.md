# Searches without parallelism, and one node against OpenMP

All figures are from a 32-vCPU KVM guest (AMD EPYC, family 26) with a load average of 50 to 85, on which idle workers sleep and do not spin.

## The chain

Each task spawns the next one and a leaf of 2 µs: `synthetic-search --chain --task-ns 2000`. A split gives the next task away, and its worker runs out
after the leaf. So the critical path moved to another worker at every step, and paid a wake-up or a commit each time.

| Option | Verdict |
|---|---|
| Give the leaf away instead | Rejected on paper. The runtime cannot tell which task is which, and a publication costs more than the leaf. |
| A longer fixed interval between splits | At 16 times the cost of a publication, T3L already waited more (worker-pool.md), and the chain needs about 1,000 times. |
| Double the interval after each short piece, and reset it after a long one | Rejected on paper. Half the pieces of a critical tree are short, so the expected interval diverges. |
| Add the lost time to the interval, and subtract the gained time | Chosen: `ShareThrottle`. |

The delay belongs to the node, because the worker that sees a short piece may be the giver or the taker. It needs no knowledge of other nodes: a chunk that is split off
for a thief returns to its worker after the leaf, usually before the network thread has seen it, and that is a short piece too. Batches now last until the next split is
allowed, where they lasted 1 µs while there was demand.

Time against one worker, medians of three:

| | 1 × 4 | 4 × 1 |
|---|---|---|
| Before, 10^6 tasks | 1.7, and 18 in one run | 2.7 |
| A delay of up to 4 ms, 10^6 tasks | 1.20 | 1.26 |
| **Up to 20 ms**, 2 × 10^6 tasks | 1.05 | 1.06 |

What the first version cost elsewhere, as 1 × 16, medians of seven:

| | Wall time, ms | CPU time, s | Publications |
|---|---|---|---|
| 100 `--deep` rounds of 10^5 tasks | 635, then 434 | 1.54, then 0.48 | 37,000, then 2,500 |
| `--deep`, 10^8 tasks | 437, then 392 | 2.24, then 2.11 | 4,600, then 3,500 |
| T3L | 237, then 254; the ranges overlap | 1.16, then 1.09 | 6,900, then 3,500 |

A handover counts as 100 µs at most, so that a preempted worker does not delay a search with tasks of 276 µs. Therefore a chain whose leaves last longer than that, but less than
a remote steal, still moves between nodes.

## One node against OpenMP

T3XXL as 1 × 16 took 20.8 CPU-seconds, against 20.8 for OpenMP and 20.6 for oneTBB (medians of four). The hash kernel has 96.1% of the samples, and no function of the runtime
more than 0.1%. The wall times of every program varied by 15% to 125%, so this host cannot resolve the 8% that was measured earlier.

On an idle machine with 32 vCPUs (AMD EPYC, family 25), in single runs, OpenMP took 5,122 ms on 16 threads and this runtime 4,923. On 32 they took 3,530 and 3,552, against 3,593 and 3,516.
The chain took 1.04 times one worker's time in both layouts, and T3L as 1 × 16 took 238 ms, against 261 to 283 for 0.1.0.

## The overhead per task

On that machine it was 1.1 ns in one run, against 0.8 ns for 0.1.0. On the loaded one it was 0.7 and 1.2 ns, against 0.5 and 0. The machine code of the loop differs only in the overflow check of
`context.add`, which adds five instructions (exact-numbers.md).

## The tasks of `lattice_protein`

With 21 beads as 1 × 4, the medians of 61 runs were 1.00 M tasks, and 0.86 M for 0.1.0. With a witness that is declared `CopiedBeforePruning`, which turns provisional bounds off and is unsafe for
that program, they were 0.85 M. So the whole difference is the ties that survive until a bound is confirmed (repeated-tasks.md).
