# Measurements up to release 0.4.0

The manual's page on performance once held every series, from several releases, and had grown to 51 kB. It now has one figure for each goal. This is the full record, with
each series' method and ranges. Most of it predates release 0.3.0, and [the runs on 500 machines](thousand-machines.md) came later.

## The benchmark command

```sh
make build-tests                               # with libtbb-dev, libopenmpi-dev and openmpi-bin for the peers
benchmarks/run.py --list
benchmarks/run.py uts same-hash/T3L 'interfaces/tasks-*'
benchmarks/run.py --graph-directory DIR --peer clique YewPar ./wrapper clique
```

`benchmarks/run.py` checks every answer, runs the variants of a comparison alternately, and prints medians, ranges and
ratios. It confines all processes, network threads included, to 16 CPUs (24 in `elasticity`). Options are the defaults,
so there are three replicas and TLS. Times are those of the whole process. `--peer` adds an external program, which gets
the problem as arguments and must print its answer last. A layout such as 4 × 4 is nodes × workers. The figures below are
medians of three runs, with the range in parentheses.

| Machine | Hardware | Conditions |
|---|---|---|
| A | 32 vCPUs of an AMD EPYC, family 26, AVX-512 | The benchmark had 16 vCPUs to itself, while other jobs used the rest. Differences under 10% are noise. |
| B | 32 vCPUs of an AMD EPYC, family 25, AVX2 only | Nothing else ran. A raw TCP round trip takes 106 µs, and the transport's 121 µs. |

| Variant | What it is |
|---|---|
| No runtime | The limit: 16 threads that each search their own copy of a tree. |
| oneTBB, OpenMP, MPI | The programs in `benchmarks/peers`, on the frame stack and the kernels of `lifeline-uts`. The first two split a stack only when a thread lacks work. MPI steals at random over TCP. None tolerates a crash. |
| Lace | Version 1.4.2: its own UTS program with the reference hash, and the same recursion on this project's scalar hash. |
| YewPar | Commit 02e7966 on HPX 1.9.1, as 1 × 16. UTS uses `stacksteal --chunked`, the best of four settings. It miscounts T3L. |

## Speed on one machine

**The lead on UTS is the hash kernel, not the runtime.** On one thread of machine A, plain recursion with the scalar hash
runs 9.5 M tasks/s (8.6 to 13.9), the scalar kernel 10.2, AVX2 41 and AVX-512 178 (108 to 183). Given the same kernel, oneTBB
and OpenMP are as fast as this runtime or faster.

| Row | Goal | Measured |
|---|---|---|
| Geometric UTS, vector kernel | 16 × the best peer; 95% of no runtime | 23 × Lace as 1 × 16 and 22 × as 4 × 4; 100% of no runtime as 1 × 16, and **94%** as 4 × 4, within the noise |
| T3XXL, vector kernel | 8 × the best peer as 1 × 16; 4 × as 16 × 1 | 29 × and 25 × Lace's rate on T3L; 0.92 × and 0.79 × OpenMP with the same kernel |
| T3L, vector kernel | The same | 17 × and 7.9 × Lace. Against OpenMP, 8.0 × and **3.7 ×** on the scalar hash, and 0.74 × and 0.34 × on the same kernel. |
| T1L, same scalar hash | Half the best peer's efficiency loss | None against OpenMP's 2% as 1 × 16; 8% against MPI's 20% as 16 × 1. The ranges overlap. |
| T3L, same scalar hash | The same | **Missed:** 2% against none for OpenMP as 1 × 16, within the noise; 29% against MPI's 22% as 16 × 1 |
| Overhead per task, N-Queens 15 | 1 ns | 0.8 ns on machine B, 1.0 ns on A; see [Task overhead](#task-overhead) |
| Maximum clique as 4 × 4 | 2 × YewPar; 1.2 × the sequential tasks | 10 to 31 × YewPar; at most 1.03 × the tasks; see [Solvers](#solvers) |

`benchmarks/run.py uts` on machine A, in M tasks/s. The geometric tree has depth 16 and 16.9 billion tasks; its limit and its
scalar peers use depth 14. MPI's figures exclude the 0.7 s of `mpirun`. T3L has five runs.

| Variant | Geometric | T3L | T3XXL |
|---|---|---|---|
| No runtime | 2,321 (2,015 to 2,355) | 1,934 (1,901 to 2,045) | 2,000 (1,965 to 2,035), on T3L |
| 1 × 16 | 2,328 (2,141 to 2,409) | 1,244 (1,179 to 1,299) | 2,084 (1,976 to 2,150) |
| 4 × 4 | 2,184 (2,182 to 2,257) | 876 (860 to 917) | 2,006 (1,912 to 2,036) |
| 16 × 1 | 2,027 (1,949 to 2,167) | 574 (530 to 648) | 1,793 (1,746 to 1,916) |
| OpenMP, vector kernel | 2,311 (2,130 to 2,434) | 1,675 (1,583 to 1,772) | 2,257 (2,165 to 2,267) |
| oneTBB, vector kernel | | 1,534 (1,408 to 1,642) | 2,135 (2,103 to 2,143) |
| MPI, vector kernel | | 1,164 (1,025 to 1,258) | 1,768 (1,681 to 1,886) |
| OpenMP, scalar hash | 167 (149 to 179) | 156 (147 to 165) | |
| Lace, reference hash | 100 (94 to 101) | 72 (68 to 79) | |
| YewPar, reference hash | 89 (87 to 90) | | |

`benchmarks/run.py --repeats 5 same-hash` on machine A, in M tasks/s:

| Variant | T1L | T3L |
|---|---|---|
| No runtime | 180 (169 to 192) | 164 (156 to 197) |
| 1 × 16 | 182 (157 to 202) | 161 (151 to 180) |
| 4 × 4 | 172 (141 to 198) | 142 (130 to 159) |
| 16 × 1 | 165 (142 to 186) | 117 (104 to 126) |
| oneTBB | 158 (140 to 190) | 152 (139 to 172) |
| OpenMP | 177 (147 to 202) | 168 (141 to 174) |
| Lace | 125 (116 to 131) | 103 (98 to 115) |
| MPI without `mpirun`'s start and exit; with them | 145 (137 to 173); 72 | 128 (124 to 139); 69 |

### Bottlenecks

T3L is 60 ms of work for the vector kernel, and its critical path of 17,844 hashes is 2 ms. One node loses 21 ms to start-up
and exit. Sixteen nodes lose to the latency of remote steals, half of which yield less than 1.3 ms of scalar work. A steal
needs a request, a split and a transfer, each of which wakes a thread, and its commit takes CPU time from the workers. MPI has no commit, and polls.
[journal/steal-cost.md](steal-cost.md) has the model and the policies.

### Against the baseline

`benchmarks/main_job.sh` on machine B, in seconds. The total has not changed beyond the noise, since it is mostly the kernel.
With the programs of an earlier build as its second argument, the script prints a ratio for each case.

| Case | Tag `baseline` (62b8699), another series | Release 0.1.0 | Commit ad510c8 |
|---|---|---|---|
| Geometric, 1 × 16 | 29.3 (28.2 to 31.9) | 30.3 (27.8 to 31.5) | 30.5 (27.7 to 30.6) |
| Geometric, 4 × 4 | 28.8 (28.7 to 30.7) | 28.0 (27.6 to 29.7) | 28.1 (27.8 to 31.8) |
| T3L, 1 × 16 | 0.258 (0.247 to 0.277) | 0.252 (0.228 to 0.269) | 0.253 (0.236 to 0.285) |
| T3L, 16 × 1 | 0.453 (0.426 to 0.459) | 0.431 (0.395 to 0.433) | 0.366 (0.355 to 0.404) |
| 276 µs tasks, 4 × 4 | 4.49 (4.48 to 4.50) | 4.48 (4.48 to 4.49) | 4.48 (4.47 to 4.48) |
| Total | 63.2 (62.2 to 67.8) | 63.0 (61.0 to 66.3) | 63.8 (60.6 to 67.5) |

The further cases take 4.04 s (3.97 to 4.07) for the deep tree, against 4.06 s (4.06 to 4.20) for release 0.1.0; 10.6 s (8.7 to 11.2) for the table search; and 3.5 s (2.9 to 3.8) for the rounds.

### Interfaces

`benchmarks/run.py interfaces` on machine A, in seconds. Each cell has the small input and the large one. Ranges are within 15%
of the median for the large parallel runs, except where given, and within 45% otherwise.

| Workload: small; large | Sequential | 1 × 16 | 4 × 4 | 16 × 1 |
|---|---|---|---|---|
| Tasks of 9 ns: 10^8; 10^9 | 1.09; 8.2 | 0.096; 0.71 | 0.111; 0.71 | 0.142; 0.73 |
| 1 µs: 2 × 10^6; 2 × 10^7 (limit 0.125; 1.25) | | 0.159; 1.40 | 0.173; 1.42 | 0.206; 1.46 |
| 276 µs: 10^4; 10^5 (limit 0.173; 1.73) | | 0.196; 1.75 | 0.209; 1.78 | 0.242; 1.82 |
| 1 s: 17; 161 (limit 2; 11) | | 2.02; 11.02 | 2.07; 11.05 | 2.04; 11.08 |
| 1 µs and 100 ms mixed (limit 0.25; 2.5) | | 0.358; 2.72 | 0.362; 2.76 | 0.429; 2.86 |
| Strings and vectors: permutations of 10; 11 | 0.78; 7.1 | 0.078; 0.57 | 0.092; 0.57 | 0.121; 0.58 |
| Map result: 10^5; 10^6 keys, ten tasks per key | 0.171; 3.1 | 0.071; 0.40 | 0.175; 0.81 | 0.204; 1.19 |
| Rounds of 1,000 tasks: 30; 300 | 0.004; 0.007 | 0.042; 0.22 | 0.060; 0.46 | 0.112; 1.05 |
| `TaskBag`: T2L; T1XL | 1.14; 11.8 | 0.100; 0.91 | 0.120; 0.93 | 0.152; 0.99 |
| Enumeration: Langford 12; 15 | 0.22 | 0.037; 9.6 | 0.045; 9.4 | 0.069; 9.3 |
| Branch-and-bound: Golomb ruler of 11; 12 marks | 1.07; 6.5 | 0.097; 0.58 | 0.122; 0.60 | 0.162; 0.70 |
| Decision: 22; 28 queens | 0.35; 0.77 | 0.024; 0.15 (up to 0.19) | 0.034; 0.13 (up to 0.18) | 0.060; 0.26 (up to 0.54) |
| Solution file: 12; 14 queens | 0.051; 1.44 | 0.034; 0.127 | 0.039; 0.170 | 0.060; 0.183 |
| One task: start to first task, in ms | | 15 (14 to 16) | 13 (12 to 13) | 11 (10 to 13) |
| One task: last task to exit, in ms | | 5 (5 to 6) | 9 (6 to 10) | 10 (8 to 11) |

No process exceeds 17 MiB, the smallest size that the command resolves, except with the map result: 10^6 keys take 85 MiB
sequentially, and 167, 247 and 194 MiB per process in the three layouts. That is 4 to 6 times the memory of the small input.

`synthetic-search --task-count 200000000 --key-count 1000000` takes 40 s sequentially, and 2.0, 3.7 and 5.7 s in the three layouts.

### Rounds

`round-search run --nodes N --workers W` prints the mean time of a round whose tasks use a `MinimumRecord`, and whose set-up code reads it. Single runs on an idle AMD EPYC of family 25 with 32 vCPUs:

| Options | Goal | Measured |
|---|---|---|
| `--round-count 2000`, one task each: 1 × 1; 24 × 1 | 0.5 ms; 2 ms | 0.31 ms; **3.4 ms** |
| `--round-count 60 --task-count 1000 --task-duration-us 20`: `sequential`; 1 × 6; 6 × 1 | | 20.1 ms; 4.2 ms; 8.8 ms |

These are **simulated**, with one seed each: `lifeline-simulator study --nodes N --workers 1 --rounds 16 --tasks T --delay-us 1000 --message-cpu-us 250`.

| Round | Goal on 25 nodes; on 200 | 25 nodes | 200 nodes |
|---|---|---|---|
| One task | None; 40 ms | 56 ms | **88 ms** |
| 200 tasks of 276 µs for each node | 138 ms; 183 ms | **177 ms** | **247 ms** |

### Worker processes

`benchmarks/run.py processes` compares [worker processes](../docs/worker-processes.md) with threads. The goal is 1.03 times the time. These are six of its workloads: elapsed seconds on an
otherwise idle host with 32 vCPUs of an AMD EPYC, as the median and range of three runs.

| Workload | Threads | Processes | Ratio |
|---|---|---|---|
| `tasks-1s` | 11.04 (11.04 to 11.04) | 11.06 (11.06 to 11.07) | 1.00 |
| `tasks-mixed` | 2.72 (2.72 to 2.73) | 2.83 (2.80 to 2.85) | **1.04** |
| `strings-and-vectors` | 0.58 (0.54 to 0.62) | 0.56 (0.53 to 0.56) | 0.97 |
| `task-bag` | 2.97 (2.92 to 3.06) | 3.00 (2.95 to 3.02) | 1.01 |
| `map-result`, on a loaded host | 1.03 (0.90 to 1.07) | 1.83 (1.46 to 2.60) | **1.8**, also in CPU time |
| `rounds` | 0.16 (0.15 to 0.18) | 0.53 (0.52 to 0.54) | **3.4** |

## Large values

Unless marked as idle, these figures are from machine A while other work kept its load average between 30 and 90 on 32 vCPUs, so they are upper bounds.

`benchmarks/values/measure_done.py synthetic-search run --nodes 4 --workers 2 PROBLEM` gives the seconds from the last task to `result.json`, against a goal of 5.

| Result | `PROBLEM` | Seconds, each run | Largest process |
|---|---|---|---|
| A map of 320 MB | `--task-count 20000000 --key-count 4611686018427387904` | 1.7, 2.2 | 1.8 GiB |
| A map of 1 GiB, on an idle EPYC with 32 vCPUs | The same with 67108864 tasks | 3.8, 4.1 | 6.1 GiB |
| The same under load, with about four cores for all nodes | | **5.7 to 8.8** | 6.0 GiB |
| 10^7 small vectors, 650 MB | `RESULT_KIND=witnesses result-search`, `--item-count 10000000` | 3.9, **5.7** | 3.2 GiB |
| A report of 170 MB of JSON | `--task-count 20000000 --list-indices` | 4.1, 4.7 | 1.3 GiB |

For a map, the time goes to the last checkpoints, to the merges and transfers along the collection tree, and to rebuilding the user's container. The report's
time includes the program's own sort, and the writing of the file.

The same script gives the figures of `RESULT_KIND=KIND result-search run`. A `TopK` of 10^5 among 2^26 items as 4 × 1 (`top-k`) takes 0.43 s (0.24 to 0.58), and a hand-written
`std::nth_element` (`selection`) 0.43 s (0.30 to 0.52), in five alternating runs.

The next table has one run per cell with 4 × 10^6 bins, 32 MB. It gives the largest process in copies of that size, against a goal of 2 W + 8 for W workers. The rows with 32 workers
use `--sleep --task-us 276 --items-per-task 1`, and 2 × 10^6 items per node; the others add 2^26 items at full speed.

| Layout | Goal | A vector with `combine` (`vector`) | `DenseHistogram` (`histogram`) |
|---|---|---|---|
| 1 × 4 | 16 | 9 | 12 |
| 4 × 1 | 10 | **16** | **17** |
| 4 × 4 | 16 | **18** | **18** |
| 1 × 32, and the share of the time in tasks | 72 | 44; 90% | 10; 99% |
| 3 × 32, the same | 72 | 53; 73% | 15; 90% |

A node with few workers misses the goal because it holds three or four replicas, each with a total and a delta in transit. The vector loses its time at the start and the end
of these runs of 25 to 50 s, where tasks change workers often; in between, publications take 1.5%.

The committed task count, which `status` shows, lags by the work that a crash repeats. For one node with four workers and two backups, the longest lag was 0.9 s with
the `TopK`, 1.0 s with the `DenseHistogram` or the small vectors, 1.2 s with a map of 10^7 keys, and 3.4 s with the vector of bins.

`benchmarks/values/measure_joins.py --delay-s D -- PROBLEM` gives the seconds from the start of a node until its workers are busy, against a goal of 2. Three
nodes start together, and two more D seconds later. There are two runs of each row.

| Children of the root task | `PROBLEM`, with D = 1 | Nodes that join later | Nodes that start with the job |
|---|---|---|---|
| 100 of 10 MB | `--task-count 100 --task-size 10000000 --task-us 1000000` | 0.1 to 0.5 | 1.0 to 1.4 |
| 2 × 10^7 | `--task-count 20000000 --task-us 1000` | 0.8 to 1.0 | 1.8 to 2.0 |

The host was overloaded. Most of the wait is the root task itself, which takes about 0.8 s and 1.4 s; its children move before they are replicated.

| Input | Command | Figure |
|---|---|---|
| A problem of 8 MB behind 200 kB/s | `value-search node --problem-size 8000000`, on a loopback device with `tc tbf` | The join takes 43 s, and 8.7 MB of packets (one run). |
| A mapped file of 2 GB, in the page cache | `value-search run --nodes 4 --workers 2 --table FILE` | The whole job takes 0.16 to 0.31 s, and 21 MB in the largest process (three runs). |
| 40 rounds with a new constant of 20 MB each | `value-search run --nodes 3 --workers 1 --round-count 40 --constant-size 20000000` | 253 MiB in the largest process (one run) |

## Elasticity on one machine

`benchmarks/run.py elasticity recovery` on machine B, with 16 × 1 pinned nodes and tasks of 276 µs unless stated. Efficiency
is task count × task duration ÷ granted core-seconds, from each process's start to its exit. Elastic efficiency is the
efficiency under churn divided by a static run's.

| Measurement | Goal | Measured |
|---|---|---|
| Elastic efficiency, a change every 5 s, 2.6 million tasks | 98% | 99.7%: 99.08% (98.93 to 99.11) against 99.37% (99.30 to 99.46) |
| Cost of `--replicas 3` against 1, a job of 4.5 s | 1% | 0.8%: 97.52% (97.45 to 97.83) against 98.26% (98.20 to 98.34) |
| The same on T3XXL with the vector kernel | 1% | **Missed:** 4.8%: 510 (463 to 517) against 536 (498 to 575) M tasks/s, and 10% on machine A. Its frequent steals are replicated; see [Bottlenecks](#bottlenecks). |
| Cost of snapshots every 60 s; every 1 s (4 × 1, machine A, local disk) | 0.5% | At most 0.08%; 0.12% to 0.33% |
| Process start to all workers busy, slowest joiner | 100 ms | 28 ms (26 to 29) under churn; 33 ms (30 to 33) for 16 joiners at once. 200 at once on 16 vCPUs of machine A need **389 to 509 ms**, since each takes 36 ms of CPU time. |
| The same, slowest of the 16 initial nodes | 100 ms | 38 ms (34 to 46) |
| Notice to exit, slowest node, no objects | 1 s | 15 ms (14 to 21) for half of the nodes at once; 25 ms (24 to 26) under churn |
| Last task to done, slowest node | 50 ms | 5 ms (4 to 6) |
| Crash to its tasks running elsewhere, connections reset | 500 ms | 17 ms (4 to 63) |
| The same for a silent node, lease of 2 s | 2.5 s | 2.27 s (2.18 to 2.31), on machine A |
| Work repeated after a crash | 1 s | At most 0.79 s in 18 crashes |
| CPU time of an idle node | 1% of a core | 0.47% on average; at most 0.76% |

The crash rows use a chain of 2 ms tasks on 8 × 2, and give the slowest of three crashes in each run. With a map result, the lag of
commits suggests 0.75 to 1.0 s of repeated work at 10^6 keys, and **1.4 to 2.2 s** at 10^7.

`synthetic-search --sleep` with 667 to 1,000 processes on 16 vCPUs of machine A stayed exact through a churn cycle with a change every
5 s and 28 crashes. No shard was lost and no healthy node evicted. The CPUs were saturated, so joins and leaves took up to 11 s.

A [soak](../docs/guarantees.md) of 65 minutes on 10 nodes had 1,293 starts, 336 kills, 319 pauses, 724 partitions and 1.7 million
client operations, and passed every check. No node exceeded 20 MiB (goal 64) or grew by more than 2.3 MiB and 5 descriptors.
Some node was silent 59% of the time, and efficiency was 89.4% of all granted time. Joiners were busy after 87 ms at the median, and within 2 s
except for 42 that were silenced themselves.
Over 10,000 replacements (`tools/promises/measure_memory.py`), two nodes grew from
13 MiB to 16.6 and 19.8 MiB.

A search whose tasks all block, with a `Bag` without `split_top` and tables of constant size, stayed within 23 MiB per node through 259 starts. At two starts
per second it reached 26 MiB after 1,208 starts, and its pending tasks were **still growing slowly**. A blocking closure of 300,000 vertices peaked at
108 MiB, and at 164 MiB with such a `Bag`. Apart from table entries and pending tasks, a node's live heap was 2.3 MiB.
These are [single runs](memory.md#searches-whose-tasks-block) on 8 nodes.

| Efficiency with a change every 500 ms, jobs of about 4 s | Hypercube (default) | Hashed rings | Random stealing alone |
|---|---|---|---|
| Geometric tree | 95.3% (94.9 to 95.5) | 95.4% (95.4 to 95.5) | 93.4% (92.4 to 94.3) |
| Binomial tree T3, tasks of 15 µs | 90.4% (88.4 to 90.4) | 90.7% (90.1 to 91.4) | 87.3% (84.5 to 87.5) |

### After a shrink

`benchmarks/elasticity/measure_shrink.py` grows a job from 10 nodes to 200 and shrinks it to 10. Each node has one worker with sleeping tasks, and a histogram
of 10,000 keys. The host has 32 cores, and other jobs were running on it.

| | 10 nodes | 200 nodes | 10 s after the shrink |
|---|---|---|---|
| Task shards | 10 | 200 | 10 |
| Snapshot | 1.4 MB | 27 MB | 1.7 MB |
| Anonymous resident memory, mean per node | 3.1 MB | 3.2 MB | 5.8 MB |

The histograms are fuller in the last column. During a shrink, the nodes that stay hold the shards of all leavers for a moment. A node above 256 MiB keeps the
freed heap for reuse, because returning it to the system would pause its network thread.

### Slow nodes

`benchmarks/elasticity/measure_slow_nodes.py` runs six nodes of two workers with sleeping tasks. These are three runs each on a shared 32-core host, whose
load average of 45 to 140 makes them noisy.

| Case | Arguments | Runs | Goal |
|---|---|---|---|
| Time of a job of 20 s with one more node that is stopped for 495 ms of every 500 | `cpu plain` | 0.99×, 1.00×, 0.99× | 1.05× |
| The same with 20 rounds | `cpu rounds` | 1.05×, 1.08×, 1.03× | 1.25× |
| The same, and that node is the founder | `cpu rounds --founder` | 1.07×, 1.10×, 1.08× | 1.25× |
| The same with tasks of 1 s | `cpu long-tasks` | 0.99×, 1.00×, 1.00× | 1.5× |
| Task rate with table values of 10 kB, over three minutes after a join behind 10 Mbit/s | `link` | 99.7%, 98.1%, 100.8% | 95% |
| Values of 100 kB and 100 Mbit/s | `link --megabits-per-second 100 --value-size 100000` | 94.3%, 100.4%, 98.8% | 95% |
| Longest time until a read includes an `add`, with a join or leave every 3 s; upper bound, at a resolution of 1 s | `add` | 5.9 s, 5.9 s, 5.9 s | 10 s |
| The same with crashes instead of leaves | `add --crash` | 5.9 s, 5.9 s, 5.9 s | 10 s |

The straggler was typically removed 3 s after its start. No healthy node was evicted.

## Many machines

```sh
python3 benchmarks/elasticity/run_plan.py benchmarks/elasticity/plans/PLAN.toml --host-pattern 'worker{}' \
    --machine-index "$INDEX" --start-time "$UNIX_SECONDS" --token-file token --output-directory output   # each machine
python3 benchmarks/elasticity/analyze_run.py collected/*/RUN --task-duration-us 276 --cores-per-node 1
```

*Efficiency* is task count × 276 µs ÷ granted core-seconds, where a node is granted from process start to exit. *Elastic
efficiency* divides that by a static run's. The churn cycle changes the node count by +50%, -25%, +12.5%, -50%, +25% and
-12.5%: every 30 s under high churn, and every 180 s under normal churn. Every run that completed was exact.

The machines are AMD EPYC virtual machines with no shared file system, and each node has four workers. Their network is a
tunnel that spends about 250 µs of the machine's own core on each packet, with a round trip of 2 ms or more. Processor speeds
differ by up to 2×, and clocks by about 100 ms. The first two tables are from commit a0af672. The others predate the
[replacement of silent replicas](../docs/architecture.md).

### A deep tree on 128 four-core machines

Plan `deep_tree.toml`. The static runs alternated with those of release 0.1.0.

| Run | Efficiency | Waiting for work | Goal | Release 0.1.0 |
|---|---|---|---|---|
| T3L, static | **84.8%**, 85.0%, **83.9%** | 7.5%, 7.3%, 7.8% | 85%; 10% | 74.5%, 72.2%, 72.5%; waiting 20% to 22% |
| T3L with a change every 10 s, 75 to 128 nodes | 87.5%; elastic 98.8% of a run on their mean of 101 nodes | 4.9% | 98% | |
| T1L, static | 96.5% | 0.2% | | |

On T3L, the tunnel and the network thread preempt the tasks for 6% of the time, and on T1L for 3%. Under churn, joiners were busy within 186 ms, and leavers exited within 179 ms.

### Reference traffic and slow nodes on 24 four-core machines

Plan `slow_nodes.toml`: 16 initial nodes under high churn, one run each. Each task reads a cached bound and adds to one of 20,000 accumulators, and 1% make a linearizable read. A client makes one
operation at a time, and its history is checked. A static run reaches 90.3%, by its timeline.

| Run | Efficiency | Elastic | Client's wait: p99; longest | Longest join |
|---|---|---|---|---|
| No slow node | **89.4%** (goal 95%; release 0.1.0: 86.1%) | 99% | 16 ms; 104 ms | 102 ms |
| The newest node gets 1% of its processor time | 83.6% | 92.5% | 16 ms; 2.05 s | 7.0 s, for a slow joiner |
| One node at a time is limited to 1 Mbit/s; commit ce76bf4 | 85.5% | 94.7% | 17 ms; 2.14 s | 131 ms |

The slow node's own cores, which are 5% of the granted time, count as lost. No healthy node was evicted. Without a slow node, tasks are preempted for 8% of the time, mostly by the tunnel.

### Kinds of search on 200 two-core machines

Each node has one worker. These are single runs, on a network like the one above with a round trip of 3 ms. No node was evicted.

| Run | Goal | Measured | Commit |
|---|---|---|---|
| `closure-benchmark 1200000000`: keys per second and worker | 0.2 M | 0.25 M | 596b605 |
| The same against 150,000,000 states on 25 machines | 70% | **60%**, where other runs of the small closure were up to 1.8 times as fast | 7b726c8 |
| The same from 133 nodes, with a step of the churn cycle every 10 s | Exact; no leaver killed | Exact after 45 s; the longest of 140 leaves took 9.8 s | 596b605 |
| `reference-traffic --task-count 14400000`: efficiency against the bushy tree's | 95% | **90%**: 84.2% against 93.3% | dd76f13 |
| Its connections per node | 80 | **87** in the median, and up to 229 | dd76f13 |
| `round-search --round-count 200`: an empty round | 40 ms | **76 ms** | 596b605 |
| 80 rounds with 55 ms of work for each worker: efficiency | 30% | **17.6%** | 596b605 |
| `golomb_ruler 13`, of which 0.8 s is the start of the nodes | 1.3 s | **2.0 s** | 596b605 |
| `flow-shop 21 --objective-limit 3000`: tasks, against 753 million of release 0.3.0 on 25 machines | 1.05 times | 0.91 times | 596b605 |
| `lifeline-table-search --key-count 4000000 --table-count 2 --sleep-us 5000` from 133 nodes, with a step of the churn cycle every 5 s | Exact | **No result in 40 s**; no eviction | 596b605 |

### Efficiency against node count

![Efficiency against node count](../docs/images/efficiency.png)

### 600 one-core machines

Plan `six_hundred_machines.toml`; each run was made once. `sequential` alone reaches 96.6% on these machines. No healthy node was evicted.
The build predates the spare threads, the probes by all voters and the handling of joins during a silence.

| Run | Seconds | Efficiency | Last task to done on each node, ms: p50, p99, max (goal 250) |
|---|---|---|---|
| Static, 600 nodes | 159 | 93.4% (**goal 97%**), which is 96.6% of `sequential`'s | 90, 125, 135 |
| High churn, 350 to 600 nodes | 204 | 93.5%; elastic 100.1% (goal 99%) | 47, 84, 92 |
| 7 crashes and 12 pauses | 41 | 90.5% | 41, 81, 95 |
| 1,083,006,612,025 tasks, 300 joins, 100 leaves, 7 crashes | 19.5 | | 48, 90, 102 |

| Latency, in ms | p50 | p99 | Max | Goal |
|---|---|---|---|---|
| Start to all workers busy, 350 joiners in groups of up to 200 | 191 | 294 | 318 | 500 |
| The same, all 600 nodes at the start of a job | 479 | 674 | 708 | |
| Notice to exit, 350 leavers in groups of up to 200 | 264 | 430 | 457 | 1,000 |
| The same, the 300 oldest nodes at once, with no objects | 489 | 641 | 657 | 1,000 |
| `bound-echo`: a bound reaches another node, and that node's better bound returns (100 samples, one clock) | 55 | 75 | 75 | 100, one way |

Under high churn, no node received more than 222 steal requests in the whole run (median 100), or held more than 48 connections or 15 MB.

| Share of the granted time | Static | High churn |
|---|---|---|
| Tasks preempted: 3.4% as in `sequential`, and the rest by the tunnel and the network thread | 5.2% | 5.3% |
| Joining | 0.3% | 0.3% |
| Waiting for work | 0.8% | 0.5% |
| Publishing | 0.2% | 0.1% |
| Leaving, exiting and repeated work | 0.3% | 0.3% |

![Nodes and busy workers under high churn](../docs/images/high-churn.png)

### 1,000 one-core machines

Plan `thousand_machines.toml`; each run was made once. `sequential` alone reaches 99.1% on these machines. **These figures are from a build in
which every report went directly to the coordinator,** which then held 600 connections. With reports through the tree, the code has run on 600 machines, and at
this size only [in the simulator](#comparison-with-real-runs).

| Run | Seconds | Efficiency | Last task to done on each node, ms: p50, p99, max | Healthy nodes evicted |
|---|---|---|---|---|
| Static, 1,000 nodes | 126 | 92.8% (**goal 97%**) | 42, 83, 105 | 0 |
| High churn, 667 to 1,000 nodes | 210 | 90.3%; elastic 97.4% (**goal 99%**) | 38, 87, 102 | 2 |
| The home of 20,000 objects leaves | 59 | 90.3% | 19, 70, 92 | 0 |
| 41 crashes, 30 pauses, and 50 machines cut off for about 15 s | 131 | 91.1% | 52, 107, 130 | 1 |
| 1,083,006,612,025 tasks, 300 joins, 100 leaves, 7 crashes | 14.8 | | 555, 612, 633 (**goal 250**) | 0 |
| Maximum clique of p_hat1000-3, 805 joins, 200 leaves, 5 crashes | 12.2 | | 940, 997, 1,025 (**goal 250**) | At most 1 |

The last two runs ended while nodes were still joining. In the relocation, 1,040,192 operations were linearizable, and waited
11, 27 and 83 ms (p50, p99, max; goal 500 ms). Under high churn, 333 joiners at once were busy after 1.35, 3.04 and 3.07 s, and 59 of all 583
joiners exceeded the promised 2 s. Leavers exited after 4.3, 7.6 and 10.0 s, and 3 were killed at their deadline.

### Tens of machines

Plan `tens_of_machines.toml`: 16 initial nodes and an MTU of 1,500, three runs each. `sequential` alone reaches 94% to 95% on the one-core
machines, and 99.2% on the four-core ones. The rows marked * are from the same build as the runs on 1,000 machines.

| Run | Efficiency | Elastic efficiency | Goal |
|---|---|---|---|
| Static, one core | 90.7%, 91.7%, 90.9% | | |
| High churn | 90.7%, 90.9%, 90.6% | 100.1%, 99.1%, 99.6% | 99% |
| High churn, and one crash every 30 s | 90.6%, 90.8%, 90.7% | 99.9%, 99.0%, 99.7% | 98% |
| Normal churn, each leaver charged its 10 s notice * | 90.8%, 90.9%, 91.0% | 99.2%, 99.3%, 99.5% | 99% |
| Static, eight-core machines with up to two nodes each * | 98.6% in each | | |
| The same, a change every 10 s * | 98.0%, 98.0%, 98.1% | 99.4%, 99.4%, 99.5% | |

A run is divided by a static run of its series. Joiners were busy within 135 ms, leavers exited within 250 ms, and no healthy node was evicted.

The [promise check](../docs/guarantees.md) of commit a8ba32b on 32 one-core machines passed all five promises, with an efficiency of 97.0% for
sleeping tasks, joiners busy within 0.45 s, and done 0.53 s after the last task.

On 12 eight-core machines, the tree of 1,083,006,612,025 tasks took 110 s, through 22 joins, 11 leaves and 11 crashes *.

## Global references

Command: `benchmarks/objects/measure_objects.py`, which checks the histories, the moved data and the accumulators. All
nodes are processes on one AMD EPYC machine with 32 vCPUs, on loopback with TLS and three replicas. Other jobs shared the
machine. The first three rows and the move of 16,384 objects had 16 of the vCPUs to themselves. Ranges cover all runs, three unless stated.

| Measurement | Goal | Measured |
|---|---|---|
| Longest wait while the home of 20,000 objects leaves and the new home crashes, 1.1 million Zipf operations; machine B | 25 ms | **49 to 69 ms**; release 0.1.0: 35 to 45 ms |
| Operations on one home from tasks on four nodes, Zipf keys | 1 million/s | 1.5 to 1.7 million/s |
| Median latency of a task's `claim`; of its read (6 runs; 3 runs) | Two round trips plus 20% | 246 to 302 µs; 127 to 141 µs. Two raw TCP round trips between idle cores take 174 to 207 µs. |
| Deferred `add`, 20,000 Zipf-chosen accumulators | 10 ns | 3.5 to 5.5 ns |
| `get_cached_bound`. This row and the next two are medians of one run of `reference-benchmark sequential local` on a loaded host. | 1 ns | **1.8 ns** |
| [`Cache`](../docs/cache.md) of 1,024 keys and values of 8 bytes: `find`; `find` of an absent key; `insert`; `update_min` | 15 ns | 8.4; 7.4; 12; **17** ns |
| Repeated `Table::find` with an integer key | 15 ns | 9.2 ns |
| `update_min` among 2^23 keys; with string keys; repeated `Table::find` of strings. Medians on a loaded host. | | 120; 70; 130 ns |
| Move of 1 GiB under load, link limited to 2 Gbit/s by `tc tbf` | 80% of the link | 97%; longest wait 55 to 60 ms |
| Move of 1 GiB in 16,384 objects under load, plain loopback; machine B | 80% of the link | **336 to 376 MB/s**; release 0.1.0: 473 to 597 MB/s; raw TCP: 1.8 to 3.7 GB/s. Longest wait 62 to 76 ms. |
| Move of 1 GiB in 10^6 objects under load (2 runs of release 0.1.0) | | 220 to 280 MB/s; longest wait 102 to 117 ms |
| Efficiency of 276 µs tasks with a bound, an `add` and 1% reads, 8 nodes, no churn; measured without the proposals that the command also makes | 95% under churn | 93% to 96%, start-up included; 2% is waiting for reads |

On a link faster than about 4 Gbit/s, a move is limited by the network threads, which encrypt, copy and fault in new
memory while they serve. Within a notice of 10 s, a node can therefore hand over about **2 GB** of small objects or **3 GB** of
large ones, or 90% of what its link carries if that is less. This counts the shards that it backs up.

### Durable clients

Command: `benchmarks/objects/measure_objects.py --only throughput latency saved_read resumption`, on the same machine under a load average of 12 to 16, three runs each.
The job directory is on a local ext4, where a synced append took 0.44 ms.

| Measurement | Goal | Measured |
|---|---|---|
| Pipelined operations of one client on one home, Zipf keys, half of them updates | 500,000/s | 0.96 to 1.15 million/s; release 0.3.0, without a log: 1.19 to 1.39 |
| Median latency of one of those | That without a log, plus 1.5 syncs | 0.81 to 0.83 ms; release 0.3.0: 0.22 to 0.36 ms |
| Read of an accumulator that tasks update, 32 nodes with little state: median; longest of 30 | 150 ms | 27 to 50 ms; 45 to 90 ms |
| Start of one node after a kill of all, with a million logged operations: first task; first reply | 3 s | 1.6 s; 1.8 s |

### Large states

Command: `benchmarks/objects/measure_state.py`, on the same machine under a load average of 30 to 55, one run each. A pause is the most CPU time that a network thread uses between two polls, while the objects are
updated, copied, relocated, saved and restored.

| Measurement | Goal | Uniform keys | Zipf keys |
|---|---|---|---|
| Pause: a histogram of 900,000 keys; ten of them | 50 ms | 33 ms; 35 ms | 42 ms |
| Pause: 10^7 scalar accumulators | 50 ms | 23 ms | 14 ms |
| Pause: a table of 10^7 keys | 50 ms | 30 ms | 16 ms |
| Pause: values of 16 MB, which that thread copies | 50 ms | 53 ms | |
| Pause: a `combine` of 3 s | 50 ms | 3 ms | |
| Estimated bytes of the most loaded node against the mean, 400 MB, as 8, 12, 9, 24, 40 and 30 nodes | 1.25 | 1.04 to 1.12 | |

## Unique tasks

Command: `benchmarks/closure/measure_closure.py`, which checks the result. A closure has 10^8 states with 8-byte keys and four edges each. All nodes are processes on one otherwise idle AMD EPYC machine
with 32 vCPUs, on loopback with TLS and up to three replicas. Each figure is one run. Memory is the peak resident size, with all buffers.

| Nodes × workers | Seconds | M keys per second and worker (goal) | M keys per CPU-second | Bytes per key and replica (goal: 12) | Largest node against the mean (1.25) | Longest pause of a network thread (50 ms) |
|---|---|---|---|---|---|---|
| 4 × 4 | 4.25 | **1.47** (2) | 1.99 | **13.8** | 1.08 | 30 ms |
| 4 × 4, `--zipf` | 3.97 | **1.57** (2) | 2.09 | **13.7** | 1.03 | 10 ms |
| 2 × 16 | 5.99 | **0.52** (1.5) | 2.47 | **15.4** | 1.05 | **60 ms** |
| 1 × 16 | 3.83 | 1.63 | 3.73 | 22.8, since the only replica has the index | | 31 ms |

Bold figures miss their goals. A node also uses its network and executor threads, so the CPU-seconds are the fairer measure. On the same machine, `sequential` takes 15.4 s, and 16 threads with a presized
shared table and no replication take 1.23 s (`closure-peers atomic`). A path of 10,000 states (`--level-width 1`) takes 0.49 ms per state as 4 × 4.

On a busy machine of the same size, in M keys per CPU-second:

| Program | States | Speed |
|---|---|---|
| `sequential`; `closure-peers atomic` with one thread; `closure-peers boost` | 10^8 | 5.6; 4.3; 3.4 |
| `closure-peers atomic`; `closure-peers tbb`, both with 16 threads | 10^8; 10^7 | 5.2; 0.24 |
| 4 × 4: a separate task of 8 bytes; a key of 24 bytes; `spawn_if_better` (`--operation`) | 10^7 | 0.91; 0.48; 0.55 |

There the longest pause was up to 100 ms. A key costs up to 64 bytes of traffic, so a link of 10 Gbit/s limits a node to 20 M keys per second.

Plan `closure.toml` on [four-core machines](#many-machines) whose links carry about 50 MB/s, at commit ce76bf4, one run each. Every result that is listed was exact, without a restart.

| Run | Seconds | M keys per second and core (goal 0.3) | Longest join (promise: 2 s) | Leavers killed at their deadline |
|---|---|---|---|---|
| 3 × 10^8 keys on 6 machines | 42 | 0.30 | | |
| 1.2 × 10^9 keys on 24 machines | 61 | **0.21** | | |
| The 1,816,214,400 positions of a sliding puzzle on 14 to 24 machines, under high churn with 6 crashes | 195 | **0.12** | **3.6 s** | 5 of 14 |
| The same with a change every 10 s and 9 crashes | 289 | 0.07 | **2.1 s** | 15 of 68 |

A node holds up to 5.6 GB, so a change of the membership occupies the links for tens of seconds. The runs of 61 s and 289 s **missed** the plan's original
limits of 60 s and 240 s, and one of 6 × 10^8 keys on 12 machines **did not finish** within its 60 s.

`benchmarks/closure/measure_limited_links.py` (as root) runs 64 nodes with 500,000 keys each on one host, with links of 5 MB/s and 1,200 packets/s. On such links the
closure takes 22 to 23 s on ten shared CPUs, without an eviction. Plain TCP moves the same bytes in 10.8 s. When a quarter of 32 nodes left at the peak, most exited after 9.5 s, before their last copies, and none of 15 missed its notice.

## Task overhead

`benchmarks/run.py overhead`: N-Queens 15 on one thread with no cutoff, in ns per task. oneTBB and OpenMP use a board of 14.

| Machine | Plain recursion | Simple interface | Lace | OpenMP | oneTBB |
|---|---|---|---|---|---|
| A | 8.1 (7.7 to 8.2) | 9.1 (7.2 to 9.6) | 12.3 (11.1 to 13.3), in another series | 26 (26 to 27) | 39 (39 to 52) |
| B | 5.9 (5.9 to 6.0) | 6.7 (6.6 to 6.8) | | 21 (21 to 26) | 39 (39 to 40) |

By `overhead-benchmark` on machine A, tasks that own a string and a vector cost 1 to 3 ns more than the 83 to 86 ns of their
recursion.

`skeleton-benchmark` on machine A, under a high load: a [space with moves](../docs/skeletons.md) on one worker, against its plain recursion. A ratio is the median
of nine pairs of CPU times, with g++ 12 `-O3`. With clang 19, the first and the fourth are 1.2 to 1.3.

| Search | State | Recursion, ns per state | Skeleton |
|---|---|---|---|
| Subsets | 8 bytes | 3 | 0.87 × |
| N-Queens | 16 bytes | 11 | 1.03 × |
| Self-avoiding walks | 1 MB | 4 | 0.89 × |
| A random binary tree of 10^7 states, thousands of levels deep | 16 bytes | 10 | 1.09 × |
| Graph coloring, `Decision` | A vector, and an undo record on the heap | 50 | 1.01 × |
| Traveling salesman, `BranchAndBound`, with two bounds | 16 bytes | 6; 34 | 0.93 ×; 1.03 × |

`skeleton-benchmark 1 fold` does the same for [`Fold`](../docs/skeletons.md), against a goal of 1.2, on a loaded host. With clang 19, the lattice gas takes 1.4 times its recursion.

| Search | Recursion, ns per state | `Fold`, median | Between the fastest runs |
|---|---|---|---|
| Lattice gas, 7 × 6 | 5.7 | 1.09 × | **1.24 ×** |
| Fibonacci numbers | 2.6 | 1.16 × | **1.34 ×** |

In `lattice_gas run 7 7 --workers 16`, 15.5 workers are busy on average, in each of three runs. The speedup, whose goal is 14, has not been measured on idle cores.

A chain whose tasks each spawn the next and one leaf of 2 µs (`synthetic-search run --chain --task-ns 2000 --task-count 2000001`) takes 1.05 times the time of one worker as 1 × 4, and 1.06 times as 4 × 1.

## Python

`benchmarks/python/measure_python.py`, with Python 3.11 on 32 vCPUs of an AMD EPYC. The host was otherwise idle for the first three cases, and had four runnable threads for each vCPU for the others. Ranges are of three runs.

| Case | Goal | Measured | Peer |
|---|---|---|---|
| `queens`: N-Queens 14 with no cutoff, tasks per second of CPU time | 3 M | 2.9 to 3.2 M | Plain recursion: 4.2 to 4.3 M. Dask, in one run of `dask` on the loaded host: 118 on four workers |
| `speedup`: tasks that call NumPy, on 16 cores | 15× | **11.1 to 11.6×**, with 1.33 to 1.39 times the CPU time of a loop. In a profile, BLAS and LAPACK have 90% of the workers' samples, the binding 0.9% and the kernel 3% | |
| `start`: `lifeline.run` of a trivial search on four workers | 0.5 s | 0.26 to 0.30 s | |
| `interrupt`: Ctrl-C on four nodes | 1 s | 0.18 to 0.20 s | |
| The [tutorial](../docs/python-tutorial.md) with 32 sites, CPU time with the import of pymatgen, one run | | 3.6 s | pymatgen's `EwaldMinimizer`: 294 s, with the same 20 energies |
| The same with 72 sites, on six one-core Slurm nodes of which three are preempted, one run | | 29 s for 27 M tasks | |

## Solvers

`benchmarks/run.py clique` on machine A, in seconds. YewPar's figures are from another series, with a higher load on the machine.

```sh
lifeline-clique run --nodes 4 --workers 4 --json GRAPH.clq
maxclique-7 -f GRAPH.clq --skeleton depthbounded -d 2 --hpx:threads=16 --hpx:bind=none   # maxclique-11 for p_hat700-3
```

| Graph | YewPar, 1 × 16 | `lifeline-clique`, 4 × 4 | Speedup | Tasks relative to `sequential` | CPU seconds: `sequential`; 4 × 4 |
|---|---|---|---|---|---|
| sanr400_0.7 | 5.07 (5.01 to 5.12) | 0.51 (0.49 to 0.53) | 10 | 1.00 | 6.0; 7.1 |
| brock400_1 | 27.4 (15.7 to 47.5) | 1.14 (1.10 to 1.19) | 24 | 1.01 to 1.03 | 14.7; 17.2 |
| p_hat700-3 | 63.5 (49.8 to 75.1) | 2.08 (2.07 to 2.18) | 31 | 1.00 | 25.6; 30.5 |

YewPar's setting was the best of 14 on sanr400_0.7.
**Most of the lead is the kernel and the first solution, not the runtime:** one worker alone takes about 6 s there.

The task ratio is 1.00 when the first solution is optimal. Otherwise it varies between runs: up to 1.03 on brock400_3 and 1.08 on brock400_4.

| One worker, one instance each | Seconds |
|---|---|
| Knapsack, 10,000 items with weights up to 10^4, ten standard families | 0.01 to 0.63 |
| Knapsack, 10^6 uncorrelated items | 1.0 |
| Knapsack, subset sum of 46 items with weights up to 10^16 | 8.8 |
| Ising, complete graph with couplings of ±1: 60, 80, 100 spins | 0.02, 0.8, 6.4 |

## Branch-and-bound

These figures are rough. They are from 28 cores at a load average of 90 to 280, where a job of 16 workers got 2 to 11 cores, so CPU times say more than elapsed ones.
`record_bound.py` is in `benchmarks/flow_shop`, and prints each change of the stored bound.

| Measure | Method | Result |
|---|---|---|
| Age of the proven bound | `record_bound.py bound-age --nodes 4 --workers 4 16 --time-limit-s 30`, whose bound is the clock; 126 reports | 0.23 s on average at a report, and at most 1.0 s before the next |
| Overrun of `--time-limit-s` | The same run; runs in best-first order, whose snapshots hold about 200 MB | 0.13 s; 0.3 to 1.0 s in 20 runs at a load average of 60 to 150, and up to 3 s at 280. It is the time of the final snapshot. |
| Cost of the bound | Instructions of `golomb_ruler sequential 10`, with and without it. The waves of a cluster were not profiled. | No increase. A budget keeps workers below 0.6%. |
| Tasks of `--best 20`, against the narrowest window that holds 20 | `golomb_ruler run --nodes 4 --workers 1 10`, with `--window 5`; three runs each | 4.5 to 5.0 M against 4.1 to 4.3 M |
| Solver time with a leave and a join every 15 s, against none | `cube_and_conquer run --nodes 4 --workers 1` on an unsatisfiable random 3-SAT formula of 330 variables and 1,452 clauses; three pairs | 148, 150 and 110 CPU-seconds against 164, 186 and 124: no loss shows |

**Best-first order.** The task is to prove the bound 2240 on Taillard's flow shop ta021, whose optimum is 2297. Four runs of the thread, and 13 of the job:

```sh
flow-shop-priority-queue 21 2296 2240
record_bound.py flow-shop --nodes 4 --workers 4 21 --objective-limit 2296 --order best-first --time-limit-s 8
```

| | Seconds | CPU-seconds | Peak memory of a process |
|---|---|---|---|
| One thread with `std::priority_queue` | 39 to 46 | 29 to 38 | 11.9 GB |
| 4 × 4, which mostly got 5 cores | Median 1.6; 0.55 to 4.85 | 5 to 14 for each second | 0.2 to 0.3 GB |

The median is 18 times less than the thread's least CPU time. Two of the 13 runs missed the goal of 10 times. With 16 free cores it was not measured.

**Flow shop from the optimum,** beside [pbb](https://github.com/jangmys/pbb) at c94bfd0 with its release flags. Our runs have the schedule `300ms churn every=300ms`, and each had the exact task count.

```sh
bb -z p=fsp,i=ta30,o=2178 -t 16 --branch 2
flow-shop run --nodes 4 --workers 4 --schedule churn.txt 30 --objective-limit 2177
```

| Instance | Branched states of pbb; our tasks | Seconds: pbb; ours | CPU-seconds: pbb; ours |
|---|---|---|---|
| ta028 | 12,869,869; 12,869,908 | 3.8, 2.3, 3.2; 2.2, 0.8, 18.1 | 20 to 23; 3.9 to 11.4 |
| ta029 | 12,233,361; 12,233,430 | 6.5, 2.4, 3.3; 1.3, 1.2, 1.0 | 19 to 23; 3.7 to 5.8 |
| ta030 | 2,415,744; 2,415,779 | 0.38, 0.63, 0.54; 0.13, 0.60, 0.37 | 3.9 to 4.5; 1.0 to 1.2 |

**The lead is the kernel, not the runtime:** it computes the bounds of all jobs at once in 16-bit vectors, which halves its time. Our tasks include the leaves. The cause of the run of 18 s is unknown.
ta021 to ta027 were not run.

## Instances

`benchmarks/instances/measure_instances.py timed-tree COUNT SECONDS --nodes 4 --workers 4`, on 28 cores at a load average of about 60. Busy time includes the time in which a worker was preempted.

| Instances | Seconds | Busy time | From an instance's last task to its line |
|---|---|---|---|
| 200 with Pareto-distributed work, 120 s in all; three runs | 15 to 21 | 98.7 to 99.0% | Median 0.24 s, at most 0.51 s |
| 100,000 of one empty task; two runs | 1.3 | | At most 0.94 s |

## Transport

`build/release/bin/transport-benchmark` (built by `make build-tests`), on loopback in a busy 32-vCPU AMD EPYC guest with
OpenSSL 3.0. The ranges cover three runs at a load average of 60, which roughly halves the rates.

| Measurement | Raw TCP with epoll | Transport |
|---|---|---|
| Round trip of 64 bytes, CPU time of both ends | 20 to 79 µs | 22 to 43 µs |
| Pipelined requests | | 1.8 to 2.9 million/s |
| Messages of 1 MiB on one connection | 1.2 to 1.5 GB/s | 0.5 to 0.7 GB/s |
| Messages of 32 KiB to 8 peers, with 4 bulk threads | | 0.5 to 1.3 GB/s, for 0.10 to 0.18 ms of the network thread for each MiB |
| Connect and handshake, CPU time of both ends | | 0.7 to 0.9 ms |
| First TLS context of a process, CPU time | | 2.5 to 2.9 ms |
| Heap per idle connection | | 5.4 kB |

## Solution file

`benchmarks/solutions/measure_solutions.py speed --lines 20000000 --steps S --nodes 4 8` writes lines of 50 bytes with N nodes of one worker, and with N threads of plain OpenMP that sync
the file once. It times whole processes and compares the files. These are single runs on an idle EPYC machine with 32 vCPUs, in million lines per second.

| Work for each line | 4 × 1 | OpenMP | Ratio | 8 × 1 | OpenMP | Ratio | CPU seconds; OpenMP's |
|---|---|---|---|---|---|---|---|
| 0.4 µs (S = 200) | 7.9 | 7.8 | 1.02 | 14.7 | 14.9 | 0.99 | 19.5; 9.4 |
| None (S = 0) | 16.9 | 28.1 | 0.60 | 20.1 | 37.2 | 0.54 | 10.7; 2.0 |

The additional CPU time is mostly the encrypted replication of the lines, which ran on otherwise idle cores. With no core to spare, the ratios would be lower.

`measure_solutions.py faults --steps 400` wrote 10^8 lines exactly through 13 crashes, 15 leaves, 4 pauses and 12 resumes. The disk space peaked at 1.000 times the file.

## Job directory

`benchmarks/directory/measure_directory.py MEASUREMENT`, on ext4 of one 32-core EPYC machine that other jobs were loading. NFS is not measured.

| Measurement | Method | Result |
|---|---|---|
| `disk-space` | 10^8 lines (1.39 GB) on three nodes, through three suspensions, two kills and a paused run that writes late | Exact; the peak is 1.00 times the output |
| `founder-loss` | 12 nodes; the founder is stopped 0.1 ms to 0.2 s after it has claimed the run; time until all other workers are busy | Median 3.5 s, maximum 3.6 s of 24 |

`path-calls` counts one node's system calls per second that name a path in the job directory:

| The node | First 2 s | Up to 16 s | Later |
|---|---|---|---|
| Waits for a job | 12 | 2 | 1 |
| Waits for a founder, or for a silent run | 30 to 44 | 9 | 4 |
| Is a member | 6 | 0.9 | 0.7 |

By calculation, 2,000 waiting nodes thus make 8,000 calls per second. Above 200 members, all members together make 160.

## Progress estimate

| Search on 2 × 1 workers | Updates marked as reliable | Largest overestimate among them, in percentage points |
|---|---|---|
| `n_queens 17` | 66% | 2 |
| `langford 14` | 38% | 7 |
| `lifeline-uts --tree T1 --task-duration-us 15` | 50% | 9 |
| `lattice_animals 17` | 22% | 21 |
| `lifeline-uts --tree T1XL` | 2% | 28 |
| `lifeline-uts --tree T3XXL` | None | |

The figures replay a watch of 30 updates from every second of 18 recorded runs. The limits for "reliable" were chosen on the same runs.
`benchmarks/progress/measure_estimate.py LIFELINE APP --nodes N --workers W PROBLEM` measures the error of a live watch.

With 1,000 nodes on one 32-core machine, the first update of `lifeline status --watch` takes 0.5 s, and each further
one 0.15 s without the estimate.

## Simulated figures

The command is [`lifeline-simulator study`](../docs/simulator.md).
All figures are **simulated**, with 32 workers per node, 276 µs tasks, racks of 25, three replicas and a one-way delay of
50 to 100 µs. They show what the protocol's waiting and repeated work cost. Real runs also pay CPU time for messages and
publications. Every result was exact, and no node was fenced.

| `--nodes 400 --rack-size 25` and | Efficiency | Start to all workers busy, p99 (max) | Notice to exit, p99 | Last task to done |
|---|---|---|---|---|
| `--tasks 10000000000` | 99.90% | | | 3.2 ms |
| the same, `high_churn.txt` | 99.86% | 45 ms (56 ms) | 95 ms | 3.4 ms |
| the same, `high_churn_with_crashes.txt` | 99.83% | 55 ms (55 ms) | 94 ms | 4.0 ms |
| `--tasks 1000000000000 --group-size 32`, `normal_churn_with_crashes.txt`: 5.04 hours, 6,370 processes | 99.99%; 99.32% if leavers are charged their notice | 42 ms (511 ms) | 97 ms | 3.9 ms |

In the last schedule, some joins start at the moment of a silent crash. Over the five hours, messages
stay at 6 to 7 per second and node, and connections at 6 (at most 44). A node has 28 to 69 channel counters. The simulator's heap per live node, which
includes its records of ended processes, grows from 57 to 94 kB.

With `--group-size 32`, `fixed_changes.txt` and 4.6 million tasks per node:

| Nodes | 400 | 2,000 | 10,000 |
|---|---|---|---|
| Efficiency of the 40 s job | 99.67% | 99.71% | 99.39% |
| Messages per second and node, without changes: mean (max) | 16 (75) | 16 (88) | 17 (101) |
| Connections, without changes: mean (max) | 12 (22) | 12 (26) | 14 (31) |
| Coordinator in the 5 s after 200 join: messages/s, kB/s | 115, 99 | 113, 140 | 132, 112 |
| Most connections of any node, start-up included | 49 | 56 | 59 |
| 200 joiners, start to all workers busy, p99 | 32 ms | 128 ms | 608 ms |
| 200 leavers, notice to exit, p99 | 97 ms | 467 ms | 1.6 s |

### Deep trees and join bursts

These studies charge CPU time for messages. A round trip of 2 ms is `--delay-us 667 --message-cpu-us 250`, and one of 0.1 ms is `--delay-us 33 --message-cpu-us 40`. The first overstates the efficiency of the
four-core machines by a factor of about 1.05. [journal/steal-policy.md](steal-policy.md) has more trees.

| Study | Round trip | Goal | Simulated |
|---|---|---|---|
| `--tree T3L --nodes 128 --workers 4`: efficiency; waiting for work | 2 ms | | 88.5% to 89.0%; 8.0% to 8.5% (three seeds) |
| The same | 0.1 ms | 98% | **97.9%**; 1.2% |
| The same with the schedule `10s churn every=10s`, which averages 152 nodes | 2 ms | 98% of a static run | 84.8%: **96%** of a run on 128 nodes, and 99.6% of one on 150 |
| `--binomial-tree 1000000 0.1995 5 1 --nodes 400 --workers 32`, a job of 10 s | 0.1 ms | | 92.4% |
| `--nodes 1000 --workers 4 --rack-size 25 --tasks 400000000` with `15s join 500`: start to all workers busy, maximum | 2 ms | 250 ms | 163 ms |

### Comparison with real runs

`--workers 4 --cores 1 --delay-us 700 --message-cpu-us 700` models the one-core machines. The 700 µs were fitted to the runs on 1,000
machines, and not changed for those on 600. Measured efficiencies are divided by that of `sequential`, whose loss the model omits.

| Run | Efficiency: simulated; measured | Joiners busy, p99, ms | Notice to exit, p99, ms |
|---|---|---|---|
| 1,000 machines, high churn, reports sent directly | 92.2%; 91.1% | 4,082; 2,900 | 5,136; 7,600 |
| 600 machines, static | 96.8%; 96.6% | | |
| 600 machines, high churn | 96.7%; 96.8% | 277; 294 | 511; 430 |
| 1,000 machines, static, simulated only | 96.4% | | |
| 1,000 machines, high churn, simulated only | 96.8% | 318 | 539 |
