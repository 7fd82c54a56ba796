# Where the time goes, on 6778670a

**Size.** 500 one-core machines with four workers each. A request for 1,000 was refused. The plan and the tools are those of [the first entry](where-the-time-goes.md), which ran release 0.4.0, with shorter time limits.
**These machines were slower:** their `sequential` rates sum to 44.3 billion tasks a second, against about 67 billion, and range from 42 to 116 million. So only the two runs marked "0.4.0" compare releases on equal machines.

The order, with time limits in seconds: `static` 44, `churn` 112, `churn-32-workers` 38, `trillion-tasks` 30, `deep-tree` 125, `flow-shop` 10, `table-static` 35, `table-churn` 50, `closure-static` 28, `closure-faults` 35,
`instances` 26, `best-first` 20, `references` 30, `rounds-static` 22, `rounds-churn` 24, `fold` 22. Then came rounds with 0.4.0; the table, the closure, rounds and best-first again; `static` with 0.4.0; the table, the closure and `references`.
**Every run is listed.** Most were made once, and none was compared with 0.4.0 three times.

## The main job

A bushy tree of 122,818,661 tasks of 276 µs. It starts on 333 nodes, with 513 joins, 375 leaves, 34 pauses and 12 crashes. The answer was exact.

**It took 94.1 s. The limit is 83.2 s, so the ratio is 1.13,** as before. The limit is the tasks' CPU time, 33,898 s, divided by the mean allocation of 407 cores. Its efficiency of 88.5% is 101% of the static run's, which is shorter.

| Phase, in seconds | Half | 90% | Last | Tail | Why the last were last |
|---|---|---|---|---|---|
| Initial nodes are busy | 0.52 | 0.66 | 0.89 | 0.23 | Not traced |
| A joiner, from its start to busy | 0.27 | 0.41 | 0.62 | 0.21 | Not traced; the slowest 1% took 0.51 |
| A leaver, from its notice to its exit | 0.34 | 0.76 | 1.89 | 1.13 | Not traced; the slowest 1% took 1.60 |
| A node's last task ends | 93.84 | 93.88 | 93.91 | 0.03 | Not traced; a node was paused from 92.0 to 93.5 |
| A node knows the result | 94.07 | 94.08 | 94.20 | 0.12 | Not traced |

Up to the 90%, by the kernel's counters, the machines spent 90.0% computing, 5.3% sending (the network thread, other threads, the kernel and the network's tunnel), 0.0% on disk, 3.2% stalled by the hypervisor,
and 1.4% waiting. By the runtime's accounts, the workers waited 0.7% of their time for admission and 0.5% for tasks.

## The same table for other searches

"Done" is when half of the nodes knew the result. The last four columns are shares of the machines' time until 90% of them had run their last task, or until the time limit. No run waited for a disk.
"Faults" are churn every 5 s, pauses from second 8 and crashes from second 12.

| Search | Took, s | Limit, s | Ratio | Last task: half, 90%, last | Done | Computing | Sending | Stalled | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Bushy tree, static | 35.6 | 31.3 | 1.1 | 35.0, 35.4, 35.6 | 35.6 | 90% | 5% | 3% | 3% |
| The same with 0.4.0 | 36.2 | 31.3 | 1.2 | 35.8, 36.0, 36.1 | 36.2 | 88% | 6% | 4% | 2% |
| Bushy tree, 32 workers on a core, churn and crashes | 28.4 | 22.6 | 1.3 | 28.0, 28.1, 28.2 | 28.4 | 84% | 8% | 4% | 4% |
| **1.08 × 10^12 tasks; 50 leaves and joins, 2 crashes** | **Over 30** | 24.4 | **Over 1.2** | | | 85% | 8% | 4% | 4% |
| `Fold`, faults | 13.8 | 9.8 | 1.4 | 12.1, 12.6, 12.8 | 13.8 | 78% | 9% | 5% | 9% |
| Accumulators and reads, faults | 22.7 | 13.1 | 1.7 | 20.1, 20.5, 20.9 | 22.7 | 65% | 20% | 9% | 6% |
| Again | 22.6 | 12.9 | 1.7 | 20.7, 21.1, 21.6 | 22.6 | 63% | 21% | 9% | 6% |
| 20,000 instances, faults | 16.6 | 9.1 | 1.8 | 14.2, 15.5, 15.6 | 16.6 | 62% | 17% | 8% | 13% |
| Flow shop ta023, static | 4.8 | 2.5 | 1.9 | 4.6, 4.6, 4.7 | 4.9 | 56% | 16% | 6% | 21% |
| Best-first ta021, 167 joins | 5.9 | 3.1 | 1.9 | 5.7, 5.7, 5.8 | 5.9 | 57% | 20% | 8% | 15% |
| Again | 6.6 | 3.5 | 1.9 | 6.2, 6.3, 6.4 | 6.6 | 53% | 21% | 9% | 18% |
| **Deep tree T3L, static** | **Over 125** | 61.6 | **Over 2** | | | 45% | 26% | 8% | 20% |
| **Closure of 5 × 10^8 keys, static** | 22.1 | 4.3 | **5.1** | 20.7, 20.9, 21.0 | 22.1 | 1% | 47% | 12% | 40% |
| Again | 21.5 | 4.3 | **5.0** | 19.6, 20.0, 20.6 | 21.5 | 1% | 51% | 13% | 35% |
| Again | 17.0 | 4.3 | **4.0** | 15.3, 15.4, 16.8 | 17.0 | 2% | 54% | 14% | 31% |
| Closure of 2 × 10^8 keys on 333 nodes; 169 joins, 3 pauses, 2 crashes | 13.8 | Not counted | | 8.3, 9.0, 9.7 | 13.8 | 1% | 54% | 14% | 31% |
| **Table of 10^7 entries, static** | 14.9 | 3 | **5.0** | 14.2, 14.3, 14.5 | 14.9 | 5% | 44% | 10% | 41% |
| Again | 17.5 | 3 | **5.8** | 15.9, 16.0, 17.1 | 17.5 | 4% | 42% | 12% | 42% |
| Again | 17.8 | 3 | **5.9** | 16.1, 16.3, 16.7 | 17.8 | 4% | 43% | 12% | 42% |
| **The same from 333 nodes, with 167 joins and 83 leaves** | 24.8 | 3 | **8.3** | 21.0, 21.4, 23.8 | 24.8 | 4% | 42% | 12% | 42% |
| **30 rounds of 55 ms, static** | 0.60 each | 0.09 | **6.6** | 18.6, 18.6, 18.7 | 19.0 | 9% | 16% | 7% | 68% |
| Again | 0.63 each | 0.09 | **7.0** | 19.8, 19.9, 20.1 | 20.5 | 9% | 14% | 6% | 71% |
| The same with 0.4.0 | 0.65 each | 0.09 | 7.1 | 20.2, 20.2, 20.6 | 20.8 | 8% | 15% | 7% | 70% |
| **The same from 333 nodes, with 167 joins** | 0.57 each | 0.10 | **5.5** | 17.9, 17.9, 18.0 | 18.3 | 12% | 15% | 7% | 66% |

**Limits.** For timed tasks, their CPU time divided by the mean allocation. For 10^12 tasks, their number divided by the sum of the `sequential` rates. For the fold and the flow shops, the workers' measured CPU time divided by the mean allocation,
so wasted tasks count as useful. The limits of the closure (107 MB per node at 25 MB/s), the table (1.8 s of batches plus the tasks' sleep) and a round's messages (a simulated 36 ms) are those of the first entry, and were not scaled to these machines.

**Faster runs met fewer faults.** Best-first ended before all of its faults except 167 joins at second 5, whereas its stall in the first entry followed a leave. The table under churn had two changes, and the rounds under churn one.

### Why the last were last

| Run | What the logs show |
|---|---|
| Bushy tree, static | A slower machine: the last task ran on the one with the lowest `sequential` rate, which the hypervisor also stalled most (24%). |
| Accumulators | A fault: a node was paused from 20.0 to 21.5 in both runs, and 167 others got their notice at 20.0. The further second is not traced. |
| Closure with faults | Faults: the 4.1 s from the last task to the result contain 167 joins, two pauses, an eviction and two crashes. |
| Static closures | Waiting for others. From second 2 to 15, the median machine was idle for 22% to 27%, and the busiest for 0.2% to 1.2%. In the first run, the machines were 77% to 84% idle from 16.5 to 19.5, while 2 to 5 were under 5% idle. |
| Table under churn | A slower machine: the last task ran on one that logged a stall of up to 0.75 s at 22.8. The second between that task and the result is not traced. |
| The others | Not traced |

The nodes of two machines were the last to know the result in 10 of the 23 finished runs, at most 1 s after half of the nodes.

## Goals

| Run | 0.4.0, on the faster machines | Goal | Result | Verdict, and what stands in the way |
|---|---|---|---|---|
| `table-static` | Over 80 s | 15 s | 14.9, 17.5, 17.8 s | **Missed in two of three runs.** Workers wait for objects for 60% to 64% of their time. The busiest network threads take 30% of machines that are 10% to 19% idle, while the mean machine is 42% idle. [More](slow-shards.md#what-stands-in-the-way-of-6-s) |
| `table-churn` | Over 100 s, and a restart | 85% of the static efficiency; no restart | 72%, 84% and 85% of the three static runs, 80% of their mean; no restart | **Missed.** It was granted 10,551 core seconds, against 7,567 to 9,009. In its last 3 s, the machines were 82% to 89% idle. |
| `references` | 34.8 s | 19 s; the result within 1 s | 22.7, 22.6 s; 1.8, 1.0 s | **Missed.** Sending and the hypervisor take 30%, and workers wait for objects for 1%. At 65%, the tasks alone take until the pause at second 20. |
| `closure-static` | 32.3 s | 12 s | 22.1, 21.5, 17.0 s | **Missed.** A few saturated machines set the pace. Only 1, 3 and 0 [shares were reduced](pool-shares.md), the first at second 15. A node sent 25,000 to 31,000 packets and 114 to 121 MB. |
| `deep-tree` | Over 120 s | 90 s | Over 125 s | **Missed.** Each machine sends 800 packets a second, and computes for 45%, where the goal needs 68%. The workers had used 28,100 s of CPU time, and the tasks need 30,800. [More](steal-chains.md#what-stands-in-the-way) |
| `best-first` | 31.4 s | 12 s | 5.9, 6.6 s | Met, but without a leave, pause or crash |
| `rounds-static` | 423 ms | 250 ms | 599, 634 ms; 648 ms with 0.4.0 | **Missed.** Workers wait for tasks for 84%. A round waits for every node, and the hypervisor took up to 48% of a machine. [More](round-latency.md) |
| `static` | 89.8% | No worse | 87.6%; 86.2% with 0.4.0 | Met on equal machines, in one pair of runs |
| `churn` | 88.9% | No worse | 88.5% | 0.4 points lower, on slower machines; 0.4.0 did not run there |
| `trillion-tasks` | 19.0 s; 1.18 times its limit | No worse | Over 30 s; over 1.23 times | **Missed,** and 0.4.0 did not run there. The time limit was too short to tell by how much. The workers' share fell from 85% to 27% in the last 1.5 s, as at the end of a search, and their CPU time equals 1.11 × 10^12 tasks at the `sequential` rates. |

| Goal for every run | Verdict | Evidence |
|---|---|---|
| No healthy node is evicted | Met | Every eviction names a node that was killed, or paused for 5 s. The one in `deep-tree` came at 125.0, when the time limit killed the nodes. |
| No leaver is killed | Met | All exited 0. The longest leave took 3.8 s, under the table's load, or 4.3 s for a node that was paused meanwhile. |
| No restart | Met | Each run has one `founded` event. |
| Snapshots come on time | Met where a run lasted 60 s | `churn` saved one at 61.3, and `deep-tree` at 62.9 and 122.1. No table or closure ran that long. |
| Joiners with available tasks work within 2 s | **Missed** | 4 of the 167 joiners of `table-churn` took up to 2.8 s. Of 500 initial nodes, 2, 29 and 10 took longer in the tables (up to 3.5 s), 0, 23 and 3 in the closures (2.4 s), and 0 and 111 in the rounds (2.7 s; 2 with 0.4.0). Whether tasks were available is not traced. The 217 joiners that were never busy had started after the last task, or within a second before it. |
| The result comes within 5 s of the last task | Met | At most 4.4 s on the last node, in the closure with faults. Without pauses and crashes, at most 2.1 s. |
| The machines are never all idle for a second | **Missed** | The workers computed for under 0.1% during 3 s of the first closure, the last 3 s of `table-churn`, the last 4 s of the closure with faults, and the last 2 s of the first `references`. At most 9 machines were saturated at a time then. The first entry had 12 to 16 s. |

So the joiners break a promise, as in M4 of the first entry. Its M1, M3 and M5 did not recur, nor did the evictions of M6. No table ran long enough to test M2.

## Answers

All 500 machines stored the same result in each finished run, and none differed from its check.

| Runs | Checked against |
|---|---|
| The three bushy trees | `sequential` of 0.4.0: tasks, leaves, depth and checksum |
| Closures | n keys with the sum n (n - 1) / 2 |
| `fold` | A count by transfer matrix: 439,621,976,195 |
| `instances` | The sum of each instance's number times its leaf count, computed from the instance file |
| `flow-shop`, `best-first` | The published optima 2326 and 2297. The makespan of each of the 21 schedules was recomputed, and both runs list the same 20 distinct schedules. |
| Tables | The program compares every entry that it reads. The result is three times the key count. |
| `references` | The program compares the accumulators with the tasks' sums. Both runs have the same result. |
| Rounds | The program checks each round's record and task count. |

**Not checked:** `trillion-tasks` and `deep-tree` have no answer. No independent search showed that the 20 schedules are the 20 best.
Times come from each machine's own clock, whose offsets were not measured. In both static bushy trees and the first `best-first`, the last task's time is up to 0.03 s after the earliest `finished` event of another machine.

## One host

`benchmarks/main_job.sh` on an idle machine with 32 cores, in seconds: three runs each, alternately. Every answer was exact.

| Case | 0.4.0 | de1eeffa |
|---|---|---|
| `total` | 69.4, 64.7, 61.2 | 71.0, 61.7, 59.6 |
| `T3L 16x1` | 0.42, 0.37, 0.35 | 0.45, 0.39, 0.35 |
| `deep_tree_15us` | 4.00, 3.97, 3.98 | 4.00, 3.97, 3.95 |
| `table_search` | 8.13, 7.92, 7.93 | 8.39, 8.15, 7.94 |
| `many_rounds` | 3.67, 3.34, 3.57 | 3.99, 3.74, 3.68 |
| `branch_and_bound` | 0.58, 0.52, 0.46 | 0.60, 0.51, 0.51 |

`many_rounds` was slower in each pair, by 3% to 12%. So the tie that [a loaded host showed](round-latency.md) does not hold on an idle one, and part of the loss since 0.4.0 is untraced.
