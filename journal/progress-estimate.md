# Estimating progress

**Problem.** The size of the tree is unknown, and the task loop has 1 ns to spare.

| Option | Verdict |
|---|---|
| A weight in each task, divided among its children | Costs every task a field and a division, and does not exist for batched bags. Not built. |
| A weight in each chunk, halved at each split | Free, but a well-balanced job completes almost no chunk until the end. Not built. |
| Random probes on the workers, between batches | A probe that hits a 10 s task would hold that worker's bag and delay the end. Not built. |
| **Stochastic enumeration of the committed chunks, on a side thread, on request** | Chosen. It needs only `split` and `process`, so it works for every kind of bag. |

A node reports its estimate minus the tasks that it has completed since. Steals cancel in the sum if the nodes sampled at
about the same time. The tool weights older sums by the inverse square of the work that then remained.

Errors below are median / largest, in percentage points; one run each, on a machine that other jobs were loading.

| Version | N-Queens 17 | T1, 20 µs | 276 µs tasks | T1XL, batched | T3XXL |
|---|---|---|---|---|---|
| Population from 256, at least 128; budget in wall time | 1.4 / 2.5 | 1.4 / 3.7 | No estimate in 24 s | 13.5 / 35.4 | No estimate in 17 s |
| Population from 48, shrinking after 64 generations | 1.6 / 2.9 | 3.8 / 11.5 | 5.0 / 14.6, first after 25 s | 7.3 / 23.8; 16 of 44 reliable | All unreliable |
| Budget in thread CPU time | 0.7 / 5.7 | 1.6 / 6.6 | 6.1 / 12.1, first after 1 s | 6.3 / 16.8 | All unreliable |

The second row ran at about three times the load of the others, which is what exposed the wall-time budget: time spent
waiting for a core was charged to the sampler.

**What fails.** In a critical binomial tree the mean subtree size comes from rare huge subtrees. The estimator is unbiased
and still says 100% at 2%. I found no cure, so the tool detects it: if the search has done twice the predicted remainder for
a third of the recent samples, it shows no number. That caught every update of T3 and T3XXL, and at most one update of each other
search, near its end.

**Untried.** Batched bags are probably the least accurate because one step leaves a deep stack whose bottom frames hold most of the
work. Sampling frames by their rank in the stack should help.

**A bug found by reading.** I assumed that set-up code is only ever in the empty root chunk. A published set-up bag is not
empty, so the sampler could have run it. It now asks the bag.

## When an estimate is reliable

A new user saw 94% at 37%. One sample of `lattice_animals 17` is between 0.1 and 8.5 times the true total, and most are too
low. I recorded the samples of 18 runs on 2 × 1 workers and replayed a watch of 30 updates from every second of each. The
table has the share of updates marked as reliable, and the largest overestimate among them in points.

| Samples | Standard error | `lattice_animals 17` | `langford 14` | `n_queens 17` | T1, 15 µs | T1XL |
|---|---|---|---|---|---|---|
| 1 (before) | Any | 98%, 77 | 99%, 22 | 100%, 10 | 100%, 36 | 70%, 38 |
| 10 | Any | 64%, 34 | 38%, 7 | 66%, 2 | 63%, 14 | 3%, 28 |
| 5 | 5 points | 28%, 57 | 63%, 10 | 84%, 4 | 62%, 18 | 13%, 28 |
| **10** | **5 points** | 22%, 21 | 38%, 7 | 66%, 2 | 50%, 9 | 2%, 28 |
| 10 | 3 points | 8%, 14 | 24%, 7 | 66%, 2 | 20%, 6 | 0%, 28 |

The limits were chosen on these same runs. T1XL lasts about 13 s, and its samples agree on a total that is too low.

## Sampling on a worker

The sampler first had a thread of its own. A program with a static work array and `--workers 1` then exited 0 with a wrong sum while `status --watch` ran.

| Option | Outcome |
|---|---|
| The sampler's thread takes a run permit | Code that is bound to one thread would still see a second. |
| A worker samples between two batches | A long sampled task would hold the worker's bag, and delay checkpoints and leaves. |
| A job of the pool, for which one worker parks its bag | Chosen. Each status request posts one job, which spends the accrued budget and then suspends the sample. |

The budget is now elapsed time, since a sleeping task holds a permit too. A sampled task cannot be interrupted, so a node whose mean task exceeds the budget of 0.3 s takes no sample.
