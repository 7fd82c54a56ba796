# A closure on 200 machines

## The question

On release 0.3.0, a `spawn_unique` closure on 200 machines evicted healthy nodes 1,199 times in 80 s, and never finished. With the congestion window and the
congestion-aware lease, 64 nodes on limited links of one host finish without an eviction. One host cannot run 200 nodes with a core each, nor charge each of them
250 µs for a packet. So:

1. Does the closure finish on 200 machines without an eviction, statically and with churn, and what limits its rate?
2. How many connections does a search with accumulators open, and what does it cost against a bushy tree?

200 two-core machines are the smallest cluster on which the collapse was complete.

## The first answer, at e558e40

Single runs, with one worker on each two-core machine. The machines spend about 250 µs of CPU time on a packet, and have a round trip of about 3 ms. Every result was exact, and no node was evicted.

| Run | Release 0.3.0 | e558e40 | Goal |
|---|---|---|---|
| Closure of 1.2 × 10^9 states | 1,199 evictions, no result | 24.9 s: 0.24 M keys per second and worker | 0.2 M |
| Closure of 1.5 × 10^8 states on 25 machines | 3 evictions, 0.24 M | 8.3 s: 0.72 M | 200 machines reach 70% of it; they reached 33%. |
| Closure with churn every 10 s | Lost its quorum after 37 s | 47 s; 124 leaves of at most 7.5 s | No leaver killed |
| Bushy tree: efficiency | 92.3% | 95.0% | |
| Reference traffic: efficiency; connections | 81.8%; 202 | 86.5%; 202 | 95% of the bushy tree's; 80 |

Samples of each machine show that the static closure does most of its work in 10 s, at 55 MB/s per node. For the next 12 s the median node sends 1 MB/s and is mostly idle, while a
few still send at the full rate. Under churn, the slowest joiner got its first task after 10.3 s.

## The second answer, at dd76f13

That commit adds releases from partitions straight to thieves, slower pacing toward hot spots, reads without queries of the backups above 64 members, and a storage node on the first machine.
Again single runs, on other machines, which were somewhat slower: the bushy tree reached 93.3%. No node was evicted.

| Run | e558e40 | dd76f13 |
|---|---|---|
| Closure on 25 machines | 8.3 s | 23.3 s |
| Closure on 200 machines | 24.9 s | No result in 55 s |
| Closure with churn | 47 s | No result in 85 s |
| Reference traffic: efficiency; median connections | 86.5%; 202 | 84.2%; 87 |

No machine was saturated. On 200 machines, the median node sent 4 to 8 MB/s and was half idle. On 25, all but one slow machine were idle for the last 10 s. The cause was the slower pacing, which
is reverted: with 24 nodes on limited links of one host, e558e40 took 11.5 s, dd76f13 17.9 s, and the reverted code 10.9 s. The next question is whether that holds on the machines.

## The third answer, at 7b726c8

Single runs. No node was evicted, and no leaver was killed.

| Run | e558e40 | 7b726c8 |
|---|---|---|
| Closure on 25 machines | 8.3 s | 15.3 s |
| Closure on 200 machines | 24.9 s | 25.6 s |
| Closure with churn | 47 s | No result in 85 s |
| Reference traffic on 25 machines | 22.3 s | No result in 28 s |

So the static closure has recovered, but direct releases to thieves did not remove its tail: after 16 s, only a few nodes still send much. The machines differ between the runs, which
confounds the comparison on 25 of them.

The run with churn is a regression or a tipping point, and its cause is not traced. The state grows to about 23 GB, and from the second step on, single nodes send 100 to 185 MB/s of copies while the
median node is half idle. 53 of 150 leavers were still there at 75% of their notice. Keys now yield to the copies of leavers, which is the first suspect: a slower search meets more steps, each with
more state to copy. The periodic snapshot failed without writing, since the first machine's disk was too small.

## The same commit on one idle host

Seconds, as the median and range of three alternating runs on 32 vCPUs. The answers were not checked, only the exit codes. The candidate is 3% to 10% slower in the medians, and all
ranges overlap. Position-independent code is an unmeasured suspect.

| Run | Release 0.3.0 | 7b726c8 |
|---|---|---|
| Geometric UTS of depth 15, 4 × 4 | 7.60 (7.45 to 8.19) | 8.33 (7.60 to 8.42) |
| T3L, 16 × 1 | 0.385 (0.377 to 0.399) | 0.399 (0.376 to 0.424) |
| Closure of 10^8 states, 4 × 4 | 4.32 (4.30 to 4.47) | 4.55 (4.34 to 4.73) |
| The same, 2 × 16 | 6.33 (5.98 to 6.49) | 6.55 (6.42 to 6.92) |
| 500 rounds, 4 × 4 | 5.00 (4.92 to 5.25) | 5.36 (5.22 to 5.79) |

## The fourth question

Checkpoints of a saturated closure now stay current, and a new phase's tasks are scattered along the tree. One host has too few cores to time either. On 200 machines:

1. Does the closure with churn finish again?
2. How long does a round take, empty and with 55 ms of work for each worker, and what do the short branch-and-bound searches gain?
3. Does a search with a lookup table stay exact under churn, without an eviction?

## The fourth answer, shortly before 596b605

Single runs. The build lacked the last small commits of the work on rounds. No node was evicted, and no leaver was killed. The bushy tree reached 94.3%. The runs on 25 machines were lost, because their start time had
passed on the machines' clocks.

| Run | Before | Now |
|---|---|---|
| Closure | 25.6 s | 24.1 s |
| Closure with churn every 10 s | No result in 85 s | 45 s; leaves took 3.6 s in the median, and up to 9.8 s |
| An empty round | 140 ms | 76 ms |
| A round with 55 ms of work for each worker | 755 ms: 7% | 313 ms: 17.6% |
| `golomb_ruler 13` | 2.0 s | 2.0 s |
| Flow shop ta021 from 3000 | 872 million tasks | 687 million |

The search with a lookup table had no result after 40 s. Its workers waited for objects for 80% of their time, and ran 533,000 of its 786,000 tasks. Its first round inserts 4 million entries in batches of 64
that spread over all shards, so nearly each entry costs its own packets. That cause is a guess from the timeline, and not traced.
