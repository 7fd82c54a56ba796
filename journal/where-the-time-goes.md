# Where the time goes, on 4558818

**Size.** 500 one-core machines with four workers each. The 1,000 machines of the goal were not available. A packet costs these machines about 290 µs of CPU time, the round trip is 2 to 3 ms,
their speeds differ threefold, and the hypervisor stalls them briefly all the time. Only the first has the job directory. **Each run was made once.** [benchmarks/full_size](../benchmarks/full_size) has the plan and the tools, and the last section says how to run them.

## The main job

A bushy tree of 122,818,661 tasks of 276 µs. It starts on 333 nodes, with 513 joins, 375 leaves, 34 pauses and 12 crashes. The answer was exact.

**It took 93.7 s. The limit is 83.2 s, so the ratio is 1.13.** The limit is the tasks' CPU time, 33,898 s, divided by the mean allocation of 407 cores. Its efficiency of 88.9% is 99% of a static run's.

| Phase, in seconds | Half | 90% | Last | Tail | Why the last were last |
|---|---|---|---|---|---|
| Initial nodes are busy | 0.75 | 0.89 | 0.98 | 0.09 | Not traced |
| A joiner, from its start to busy | 0.36 | 0.47 | 0.98 | 0.51 | Not traced; the slowest 1% took 0.67 |
| A leaver, from its notice to its exit | 0.41 | 0.96 | 1.81 | 0.85 | Not traced; the slowest 1% took 1.58 |
| A node's last task ends | 92.94 | 93.54 | 93.57 | 0.03 | A fault: a node was paused from 92.0 to 93.5, and a third of the nodes ran tasks after that |
| A node knows the result | 93.65 | 93.66 | 94.01 | 0.35 | A fault: that node was paused until 94.0 |

Up to the 90%, by the kernel's counters, the machines spent 90.2% computing, 5.1% sending (the network thread, other threads, the kernel and the network's tunnel), 0.0% on disk, 2.5% stalled by the hypervisor,
and 2.3% waiting. By the runtime's accounts, the waiting is about half for admission and half for tasks. A machine without a job loses 2.1%. **There is little left to gain here.**

## The same table for other searches

"Faults" are churn every 5 s, pauses and crashes. The last four columns are shares of the machines' time until 90% of them had run their last task, or until the time limit. No run waited for a disk.

| Search | Took, s | Limit, s | Ratio | Last task: half, 90%, last | Done | Computing | Sending | Stalled | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Bushy tree, static | 34.8 | 31.3 | 1.1 | 34.7, 34.7, 34.7 | 34.8 | 92% | 4% | 2% | 2% |
| 1.08 × 10^12 tasks; 50 leaves and joins, 2 crashes | 19.0 | 16.1 | 1.2 | 18.8, 18.8, 18.9 | 19.0 | 83% | 8% | 4% | 5% |
| Bushy tree, 32 workers on a core, churn | 28.1 | 22.7 | 1.2 | 27.8, 27.9, 28.1 | 28.1 | 84% | 7% | 3% | 6% |
| `Fold`, faults | 14.2 | 8.9 | 1.6 | 13.0, 13.1, 13.2 | 14.2 | 67% | 10% | 3% | 20% |
| Flow shop ta023, static | 4.6 | 2.8 | 1.7 | 4.4, 4.4, 4.5 | 4.5 | 61% | 16% | 6% | 18% |
| 20,000 instances, faults | 16.3 | 9.2 | 1.8 | 14.0, 14.0, 14.1 | 16.2 | 69% | 16% | 7% | 9% |
| **Deep tree T3L, static** | **Over 120**; 78% done | 61.6 | **Over 2** | | | 42% | 24% | 5% | 29% |
| **Accumulators and reads, faults** | 34.8 | 13.5 | **2.6** | 22.0, 22.2, 23.0 | **34.8** | 58% | 20% | 8% | 14% |
| **30 rounds of 55 ms, static** | 0.42 each | 0.09 | **4.6** | 15.7, 15.7, 15.8 | 15.9 | 11% | 20% | 3% | 66% |
| **Closure of 5 × 10^8 keys, static** | 32.3 | 4.3 | **7.5** | 18.0, 18.1, **29.8** | 32.3 | 2% | 63% | 17% | 19% |
| **Best-first ta021, faults** | 31.4 | 3.7 | **8.5** | 28.8, 29.0, 29.1 | 31.4 | 12% | 17% | 4% | 66% |
| **Table of 10^7 entries, static** | **Over 80** | 3 | **Over 25** | | | 1% | 46% | 11% | 43% |
| **The same, with a join or leave every 10 s** | **Over 100** | 3 | **Over 30** | | | 1% | 44% | 10% | 46% |

**Limits.** For timed tasks, their CPU time divided by the mean allocation; a scheduler without latency reaches 99.8% of that on T3L. For 10^12 tasks, the sum of the machines' `sequential` rates. For the fold and the two
flow shops, the workers' measured CPU time, so wasted tasks count as useful. For rounds, 55 ms plus a simulated 36 ms of message delays. For the closure, its 107 MB per node at 25 MB/s. For the table, the 1.8 s of
[the table's batches](table-batches.md) plus its tasks' sleep.

**Answers.** Every run that finished agreed with an independent count or a published optimum, or passed its own check. That includes a closure with churn, pauses and crashes on 333 to 500 nodes. The 20 best schedules of ta021 were not checked beyond the first.

## Why they are slow

1. **The whole cluster waits for a timer.** The closure, the table and the accumulators each had 12 to 16 s in which nearly every machine was idle, with a few tasks or updates pending. No slow machine was behind it.
   A link's pacing interval grows to 40 ms times the member count, and each burst only halves it (`CongestionWindow::adapt_pacing_interval`).
2. **A slow reply causes more load.** Table calls that are merely queued get hedged to three replicas, and make their callers ping those. The table under churn had 461 connections per node, and 29% of its messages were pings, pongs and hedges.
3. **Packets are nearly empty.** The table's relay bundles averaged 281 bytes. Their interval is per hop, so 45 hops can send more packets than a machine can.
4. **A steal waits for every earlier steal's commit.** On the deep tree, brief stalls add up along the chains of speculative transfers, and R40 then stops each node from giving work away.
5. **Best-first had 14 s with almost no busy worker,** after a leave with task shards of 40 to 70 MB. Not traced.

## Trials on 300 machines

[trial-switches.patch](trial-switches.patch), which applies to 4558818, has the switches. They are measurements, not fixes: they remove mechanisms that other cases need. All runs were static, on one cluster, and each finished run was exact.

| Search | Unchanged | Pacing of at most 80 ms | And no hedges or pings by callers | And a bundle every 50 ms |
|---|---|---|---|---|
| Closure of 3 × 10^8 keys | Over 34 s, twice; then 99.8% done and idle | 19.5 s; 21.7 s | | 16.4 s, without the second switch |
| Table of 6 × 10^6 entries | Over 70 s | Over 70 s, and one node evicted | 27.6 s | 23.2 s |
| Accumulators: the job; last task to done | 29.0 s; **11.5 s** | | 17.5 s; 0.7 s | |

So 1 and 2 are confirmed causes. The second switch was not timed alone. With all three, the table still computes for only 3% of the time.

| Deep tree, its first 16 s: share of the workers' time in tasks | Measured | Simulated | Simulated with `brief_stalls.txt` |
|---|---|---|---|
| Default | 36% | 79% | 37% |
| `--workers 1` | 33% | | |
| `--replicas 1` | 76% | 83% | 79% |
| R40's deadline 16 times as long | | | 49% |
| No such deadline, in the first 4 s | | | 65%, against 30% |
| Small transfers outside the window; no deferral of deliveries | | | 35%; 35% |

**The simulator is right once it has brief stalls.** Its earlier misses on other searches may have the same cause. The start of T3L is narrow, so these figures overstate the gain for a whole run.

```sh
lifeline-simulator study --tree T3L --nodes 300 --workers 4 --cores 1 --delay-us 1000 --message-cpu-us 250 --report-interval-s 4 --schedule simulator/schedules/brief_stalls.txt
```

## Promises that these runs broke

| Id | Run | What happened |
|---|---|---|
| M1 | Table, with announced changes only | 85 leavers were killed at their deadline, and four evictions hit the two healthy nodes of the first machine. A shard was lost at second 94, and **the job restarted from the root tasks.** |
| M2 | Both tables | No snapshot was saved in 80 and 94 s. Under churn, no timeline sample was taken for 66 s. |
| M3 | Accumulators, also on 300 machines without any fault | The result came 11.5 to 11.8 s after the last task. |
| M4 | Table; accumulators; best-first; rounds | Joiners waited over 2 s for work: 231 of 480, up to 10 s; 44 of 211; 29 of 291; 9 of 167. In the last two, tasks may have been too few. |
| M5 | Best-first; accumulators | Leaves took up to 9.5 and 9.0 s. |
| M6 | Table, with churn | Twelve processes that had joined, left and exited were admitted again under new ids, and then evicted. The cause is probably a join request that was still being relayed 11 s later. |

## Repeating the runs

Each machine needs the repository, and a directory with the programs of `make build-tests`, a `token`, and `instances.txt` from `make_instances.py 20000 4000`.

1. `rehearse.sh` tries a small plan on 12 network namespaces.
2. `run_machine.sh` runs one machine's share of `make_full_plan.py`, from a start time that all machines share. With `PLAN_SCRIPT=make_trial_plan.py`, it runs the trials.
3. `pack_logs.py` packs each machine's logs into `nodeINDEX/logs.xz`, and `analyze_machines.py` prints the figures of the tables.
