# Stealing before running out

**Problem.** On 128 four-core machines with 276 µs tasks and a round trip of 2 ms, T3L reached 72.9%, against 96.0% for the bushy T1L. Workers waited 21.4% of the time, and each node
got 39 steal requests per second. A scheduler without latency would reach 99.8%. A node holds 66 tasks on average, that number is a random walk, and it moves by about 21 during one steal.

## Reproducing it

The simulator's tasks were ranges, which split at will. `TreeWorkers` runs the real tree task by task, under the production balancer and chunk pool. The one fitted parameter, 250 µs of CPU time
for each message and end, came from an earlier throwaway model and was not changed. All figures below are **simulated** unless marked otherwise:

```sh
lifeline-simulator study --tree T3L --nodes 128 --workers 4 --delay-us 667 --message-cpu-us 250
```

| Old policy | Efficiency | Relative to T1L | Waiting | Requests per second and node |
|---|---|---|---|---|
| Measured | 72.9% | 75.9% | 21.4% | 39 |
| Simulated | 76.6% | 77.6% | 21.9% | 40 |

The simulator omits what those machines lose on any job, so a simulated figure should be multiplied by about 0.95. Seeds differ by up to 0.5 points.

## What each change gains

| Step; one run each | Efficiency | Waiting | Messages per second and node |
|---|---|---|---|
| Before | 76.6% | 21.9% | 242 |
| + the policy: watermark, threshold, a third of the difference, two requests, least recent victim | 83.1% | 14.0% | 399, of which 29 are unused speculative transfers |
| + speculative transfers that the thief may not pass on | 87.0% | 9.9% | 397 |
| + it may pass them on (speculative-steals.md) | 87.7% | 9.2% | 382 |
| + new attempts once a worker is idle; a mean over 16 answers instead of 8 | 87.4% | 9.6% | 382 |
| + a reserve of one chunk in each node | 88.5% | 8.5% | 382 |
| + two chunks; three seeds | **88.5% to 89.0%** | 8.0% to 8.5% | 384 to 391 |

The fifth row had looked like 0.5 and 0.8 points in single runs, and that was noise. It stayed, since a node should not go to sleep on refusals that it got while it was busy.

The parts of the policy were separated in the throwaway model (**modelled**), which gave 77.1% before and 83.9% after:

| Part | Alone | All but this |
|---|---|---|
| Request below a third of the mean load | 80.2 | 81.9 |
| Two requests while a worker is idle | 77.5 | 82.2 |
| The least recently contacted victim | 77.9 | 83.0 |
| Give a third of the difference | 77.0 | 81.0 |
| Refuse below the mean | 77.5 | 83.0 |

That model found no gain in pushes, diffusion, forwarded requests, victims chosen by piggybacked loads, or the choice and order of tasks. Free knowledge of all loads reached 90.2%.

The reserve was not in that model. A worker holds 16 tasks, so it often runs out, and then waited for a neighbor's task to end. The split that supplies it now happens in advance.

## Tried without a gain

Each is a change in points against a variant of about 88.7%.

| Change | Points |
|---|---|
| Watermark at 1/4; at 2/5; at 1/2 | -0.3; +0.1; -0.5 |
| Share of 1/4; of 0.42; of 1/2 on lifelines | -0.7; 0.0; +0.1 |
| Threshold at 0.8; at 1.2 of the mean; at 0.6 for idle thieves | 0.0; 0.0; -0.1 |
| One request at a time; three; two below half of the watermark | -1.7; -0.5; 0.0 |
| Four more attempts; ten random victims instead of four | 0.0; -0.4 |
| A mean over 48 answers | +0.2 |
| The victim answers with its first chunk, and waits for no other worker | -2.5 |
| It answers once enough bytes are available | -0.1, and +0.2 at 0.1 ms |
| A reserve of four chunks | -0.3 |
| Fewer packets: the thief's commit waits 94 ms instead of 31 | 5% fewer messages, and -0.1 to +0.6 |

Deferring the victim's commit as well was rejected on paper. A node takes part in 30 transfers per second, so with tens of milliseconds of delay every node would always depend on an uncommitted one.

## The load is measured in bytes

A count of tasks would have added a field to every chunk, and so to the snapshot format. The policy needs only ratios, so it uses encoded sizes, which chunks have anyway. A root with 2 × 10^7 children
would raise every node's mean, and make them all steal until they held a third of it. So the watermark is at most 16 KiB per worker, which also keeps nodes from prefetching large tasks.

## Other searches

| Study, with the options above unless it names others | Before | After |
|---|---|---|
| T3L with `--delay-us 33 --message-cpu-us 40` | 92.6% | 97.9% |
| T1L | 98.8% | 99.4% |
| T3 as 48 × 4 | 73.9% | 86.5% |
| `--binomial-tree 6000 0.4999 2 11` as 64 × 4 | 93.1% | 96.7% |
| `--binomial-tree 4000 0.19997 5 3` | 64.2% | 76.5% |
| `--binomial-tree 6000 0.12497 8 5`, which is too narrow | 42.1% | 53.9% |
| `--binomial-tree 1000000 0.1995 5 1` as 400 × 32, at 0.1 ms; it lasts only 10 s | 90.3% | 92.4% |
| Ranges on 1,000 × 4, with 500 joiners at once | 95.9% | 96.6% |
| The same: start to all workers busy, maximum | 165 ms | 163 ms |

With `10s churn every=10s`, T3L reaches 84.8%. That is 96% of the static run, but the cycle has 152 nodes on average, and the tree is too narrow for them: 150 static nodes reach 85.2%.

**Measured** against 0.1.0, alternately, on a host with a load average of 60 to 90 on 32 cores, so only large differences count. The second column includes other changes of this release.

| Search | 0.1.0 | Now |
|---|---|---|
| T3XXL as 16 × 1, tasks of 7 ns: seconds; waiting | 3.8, 3.4, 3.8; 12% to 14% | 2.4, 3.5, 3.3; 5% to 8% |
| T3L as 16 × 1: seconds | 0.44, 0.72, 0.60 | 0.39, 0.60, 0.62 |
| T3 with 2 µs tasks as 16 × 1: waiting | 20%, 21%, 16% | 14%, 18%, 7% |
| Geometric, depth 14, as 4 × 4: seconds | 1.24, 1.37, 1.88 | 0.98, 1.43, 1.47 |
| `golomb_ruler 11` as 4 × 2: millions of tasks, four runs | 17.7 to 18.3 | 18.0 to 18.2 |
| 33 tasks, 32 of 1 s, as 16 × 1; as 4 × 4: seconds, against a limit of 2 | | 2.35; 2.08 |

**Measured** on an idle host with 32 vCPUs, at a0af672: T3L with 2 µs tasks as 32 × 1 waited 2.9% of the time (one run), against 7.2% before. T3XXL as 16 × 1 took 5.23 and 5.39 s, and MPI 6.06 and 5.90 s without its start.
