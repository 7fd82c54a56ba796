# Remote steals, short rounds and start-up

Each variant was built behind a switch, and the variants ran alternately on an otherwise idle guest, confined to 16
vCPUs of an AMD EPYC without AVX-512. A cell is whole-process ms: the median of 3 to 9 runs, then the range.

## Short rounds

A node that has found no work and sleeps on its lifelines now replicates its deferred entries at once.

| 4 × 4, rounds of 1,000 tasks | 300 rounds | 200 rounds |
|---|---|---|
| Entries wait 1 ms | 1,128 (1,127–1,148) | 757 (708–869) |
| **Released when the node sleeps** | 863 (840–869) | 577 (539–603) |
| The same, and a victim shares only after 300 µs of work | | 506 (486–530) |
| No deferral at all | 719 (703–759) | |
| `--replicas 1` | 680 (615–690) | |

The gain is 24%. I expected the deferral to explain nearly all of the 3.7 ms, but 2.3 ms remain without any
backup: a round is two phases, each with two or more waves and a Paxos instance. The deferral stays because it saves
packets on busy nodes. The delay before sharing helps only rounds too short to distribute, and was not kept.

## Deep binomial trees

| Variant | T3L 16 × 1 | T3L 4 × 4 | T3L 16 × 1, scalar | T3XXL 16 × 1 |
|---|---|---|---|---|
| Default | 531 (488–583) | 330 (317–367) | 1,404 (1,379–1,413) | 5,239 (4,840–5,328) |
| Release when the node sleeps (kept) | 503 (479–594) | 330 | 1,344 (1,250–1,375) | 5,039 |
| Deferral of 0, 5 ms | 520, 493 | 338, 331 | | |
| 0, 1, 4 random attempts (default 2) | 577, 527, 501 | 337, 344, 346 | 1,366 with 0 | 4,954 with 0 |
| Steal timeout of 0.5 ms (default 10) | 549 | 338 | | |
| Chunks of 2 KiB, 64 KiB (default 8) | 519, 514 | 361, 338 | | 4,831 with 64 |
| No chunks: the thief gets half the bag | 513 | 355 | 1,183 (1,150–1,379) | |
| Stealing early, below 64 or 200 frames | 535, 554 | 339, 360 | 1,351 with 64 | 4,942 with 200 |
| No split below 64 or 256 frames | 496, 506 | 333, 343 | 1,204 (1,169–1,251) with 64 | 4,941 with 256 |
| Idle workers spin for 0, 2 ms (default 0.2) | 494, 609 | 342, 348 | | |
| Default time slice for the network thread | 500 | 333 | | |
| `--replicas 1` | 445 (368–488) | 308 (297–326) | 1,109 (1,089–1,273) | 4,832 |
| 1 × 16, for comparison | 261 (249–295) | | 842 (801–877) | 4,834 (4,565–4,900) |

In a second series a deferral of 10 ms gave 534 against the default's 548. With it, sharing only after 300 µs gave 535,
and half bags gave 530, or 1,274 (1,229–1,404) against 1,360 (1,328–1,405) with the scalar hash. Four attempts without
spinning gave 522 and 1,233 (1,200–1,398). So no default changed. Stealing early halves the waiting on T3XXL, from
3.5% to 1.8%, but its time stays within the range. A minimum split looks best with the scalar hash, in three runs; it
cannot be a default, since a bag of two entries can hold hours of work.

**The limit.** T3L has 17,844 levels. At an estimated 0.25 µs per level its critical path is 4.5 ms, far below the
261 ms of 1 × 16. Steals cost more: as 16 × 1 the workers publish over 20,000 times, a steal waits for two round
trips in series (request, then commit), and it causes about 20 messages. If every level of the critical path crossed
nodes, at two round trips of 100 µs, the run would take 3.6 s; the observed loss of 270 ms equals one level in 13.
With the scalar hash, workers wait 20% of the time, and in a profile on the shared host the network threads took
25% of the CPU time, half of it in the kernel and no function above 3%. Fewer messages per steal is what remains:
`--replicas 1` removes a third to a half of the loss.

## Replication and checkpoints, 4 × 4

| | Default | `--replicas 1` | Checkpoints every 50 ms or 10 ms |
|---|---|---|---|
| UTS, depth 7, 276 µs per task | 1,155 (1,153–1,164) | 1,155 (1,155–1,164) | 1,164 (1,158–1,164) |
| 4 × 10^8 empty tasks | 324 (313–334) | 317 (309–334) | 324 (312–340) |

## Ten times the size, 4 × 4

One run each of `synthetic-search`; memory is the peak of the largest node.

| Job | Small | Ten times as large |
|---|---|---|
| 10^8 tasks | 0.13 s, 16 MiB | 0.72 s, 16 MiB |
| 10^8 tasks, `--deep` | 0.16 s, 17 MiB | 1.11 s, 16 MiB |
| A root with 2 × 10^6 children | 0.26 s, 82 MiB | 2.04 s, 655 MiB |
| A map of 5 × 10^5 keys | 0.58 s, 95 MiB | 5.84 s, 1,209 MiB |

## Tried without a gain

- **Growing the descriptor table and registering `membarrier` before the second thread starts**, since the kernel
  waits for an RCU grace period in both. 200 joiners with sleeping tasks were all busy after a median of 189 to 225 ms
  without the larger table, and 204 to 217 with it. A one-task job did not change with either.
- **The UTS kernel**, on the shared AVX-512 host, by the 97th percentile of 1 ms samples: one compressed index vector
  and permutations instead of 14 compressions gave at most 5%, within the noise. Batches of 256 or 512, Clang 19 and
  `-fschedule-insns` gave nothing, and a vector binary search for child counts lost about 10%.

A one-task job as 4 × 4 takes either 16 or 40 ms. The cause was the redial interval (steal-cost.md).
