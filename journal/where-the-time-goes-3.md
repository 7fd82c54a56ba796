# Where the time goes, on c87a65d0

## Question

The fixes for large data, memory and saturated nodes changed how every search sends. Does the full plan still run at the largest size available, with exact answers, no restart, no eviction of a healthy node and no killed leaver?
Do a table and a closure that start on one node end, and does a table under churn, pauses and crashes save its snapshot on time? One host cannot show the cost of a real packet.

**Size.** 500 one-core machines with four workers each. A request for 1,000 was refused. Their `sequential` rates sum to 74.3 billion tasks a second, and range from 36 to 216 million.
Those of [the second entry](where-the-time-goes-2.md) summed to 44.3, so **a shorter time here does not show that the code has become faster.** The runs are those of `make_full_plan.py`, with shorter time limits, and three of `make_overload_plan.py`. Each ran once, and all are listed.

## The main job

A bushy tree of 122,818,661 tasks of 276 µs. It starts on 333 nodes, with 513 joins, 375 leaves, 34 pauses and 12 crashes. The answer was exact.

**It took 93.8 s. The limit is 83.3 s, so the ratio is 1.13.** The limit is the tasks' CPU time, 33,898 s, divided by the mean allocation of 407 cores. Its efficiency of 88.9% is 99% of the static run's 89.5%.

| Phase, in seconds | Half | 90% | Last | Tail |
|---|---|---|---|---|
| Initial nodes are busy | 0.59 | 0.67 | 0.82 | 0.15 |
| A joiner, from its start to busy | 0.27 | 0.36 | 0.74 | 0.38 |
| A leaver, from its notice to its exit | 0.28 | 0.74 | 1.31 | 0.57 |
| A node's last task ends | 93.57 | 93.61 | 93.67 | 0.06 |
| A node knows the result | 93.76 | 93.77 | 94.02 | 0.25 |

The slowest 1% of the joiners took 0.48 s, and of the leavers 1.01 s. Why the last were last is not traced; the hypervisor took up to 18% of a machine.
Up to the 90%, by the kernel's counters, the machines spent 90.3% computing, 5.1% sending, 0.0% on disk, 3.0% stalled by the hypervisor, and 1.7% waiting. The workers waited 0.8% of their time for admission and 1.0% for tasks.

## The same table for other searches

"Took" is when half of the nodes knew the result. The shares are those of the machines' time until 90% of them had run their last task. No run waited for a disk. "Faults" are churn every 5 s, pauses from second 8 and crashes from second 12.

| Search | Took, s | Limit, s | Ratio | Last task: half, 90%, last | Computing | Sending | Stalled | Waiting |
|---|---|---|---|---|---|---|---|---|
| Bushy tree, static | 34.9 | 31.3 | 1.1 | 34.6, 34.7, 34.7 | 92% | 4% | 3% | 2% |
| Bushy tree, 32 workers on a core, churn and crashes | 28.0 | 22.7 | 1.2 | 27.8, 27.9, 27.9 | 84% | 7% | 4% | 5% |
| 1.08 × 10^12 tasks; 50 leaves and joins, 2 crashes | 18.1 | 14.6 | 1.2 | 17.9, 18.0, 18.0 | 83% | 8% | 4% | 5% |
| Flow shop ta023, static | 4.7 | 2.7 | 1.7 | 4.4, 4.5, 4.5 | 61% | 14% | 6% | 19% |
| Accumulators and reads, faults | 21.8 | 13.0 | 1.7 | 19.1, 19.2, 19.3 | 70% | 18% | 8% | 4% |
| 20,000 instances, faults | 16.4 | 9.2 | 1.8 | 14.0, 14.1, 14.1 | 69% | 16% | 7% | 8% |
| Closure of 5 × 10^8 keys, static | 7.9 | 4.3 | 1.8 | 7.3, 7.5, 7.7 | 2% | 57% | 14% | 27% |
| Closure of 2 × 10^8 keys on 333 nodes; it ended before its faults | 4.5 | Not counted | | 4.1, 4.2, 4.4 | 2% | 55% | 14% | 30% |
| `Fold`, faults | 15.6 | 8.3 | 1.9 | 10.4, 11.5, 12.5 | 73% | 8% | 4% | 16% |
| **Deep tree T3L, static** | 130.2 | 61.5 | **2.1** | 130.0, 130.0, 130.1 | 49% | 25% | 7% | 18% |
| **Best-first ta021, 167 joins** | 6.5 | 2.6 | **2.5** | 5.4, 6.3, 6.4 | 41% | 16% | 7% | 36% |
| **Table of 10^7 entries, static** | 13.0 | 3 | **4.3** | 11.9, 12.0, 12.2 | 5% | 41% | 10% | 44% |
| **The same from 333 nodes, with 167 joins** | 14.5 | 3 | **4.8** | 14.0, 14.1, 14.2 | 6% | 47% | 11% | 36% |
| **The same from one node, which leaves** | 26.0 | 6 | **4.3** | 25.3, 25.4, 25.6 | 3% | 26% | 7% | 64% |
| **Table of 4 × 10^7 entries; 298 joins, 250 leaves, 19 pauses, 6 crashes** | 54.6 | 12 | **4.6** | 51.2, 51.4, 52.2 | 6% | 54% | 12% | 29% |
| **30 rounds of 55 ms, static** | 0.47 each | 0.09 | **5.2** | 15.5, 15.5, 15.7 | 11% | 17% | 6% | 66% |
| **The same from 333 nodes, with 167 joins** | 0.47 each | 0.10 | **4.7** | 15.1, 15.3, 15.5 | 14% | 16% | 5% | 64% |
| **Closure of 3 × 10^8 keys from one node, which leaves** | **Over 80** | | | | 0% | 7% | 4% | 89% |

The limits are counted as in the second entry. For the fold and the flow shops, it is the computing share times the time to the 90%. The table from one node has 3 s more, before its joiners start.
The long tails have faults as their likely cause: the 2.3 to 3.1 s from the last task to the result occur only in the four runs that paused a node then. The other tails are not traced.

## Promises

| Goal for every run | Verdict |
|---|---|
| A result | **Missed by `closure-from-one-node`.** Its joins took 18 s, and 65 joiners exited with 1 after the join timeout. The first machine had no idle time for 80 s, while the others idled. |
| No healthy node is evicted | Met. Each eviction names a node that was killed or paused, or that the time limit ended. |
| No leaver is killed | Met. The longest leave took 5.7 s. One node that had stored its result died of its launcher's SIGTERM while it exited. |
| No restart | Met: each run has one `founded` event. |
| Snapshots come on time | Met by `churn` (61.6 s) and `deep-tree` (62.8 and 121.6 s). **Not tested for a table,** as the longest ended after 54.6 s. The stalled closure saved none. |
| Joiners with available tasks work within 2 s | Met under churn, also with the long table. **Missed** by the starts from one node (385 of 499, up to 15.3 s, with the table), and in the rounds (81 initial nodes, up to 2.8 s, and one joiner). |
| The result comes within 5 s of the last task | Met: at most 3.2 s. |

Of the goals for speed, `table-static` (15 s), `closure-static` (12 s) and `best-first` (12 s) are met on these machines. `references` (19 s), `deep-tree` (90 s) and `rounds-static` (250 ms) are missed, for [the same reasons](where-the-time-goes-2.md#goals), and `trillion-tasks` takes 1.24 times its limit instead of 1.18.
`table-churn` and the closure with faults ended before their first leave, so they say nothing about it. The long table's workers computed for the same share of the time as the static one's.

## Answers

All 500 machines stored the same result in each finished run. The three bushy trees equal `sequential`, and T3L and the tree of 10^12 tasks their reference counts and checksums. The closures, the fold, the instances and the two optima equal the values of the second entry.
The programs with tables, accumulators and rounds check their own results. The schedules of the flow shops were not recomputed.

## The start from one node, again

**Question.** In 1088ca64, joiners send less to a slow contact, and only its owner splits a key partition. One loaded host cannot time either. Does the closure from one node now end on 500 machines, and is the static one as fast as before?
Do a closure and a table that run for longer survive leaves and crashes, and save a snapshot on time?

These 500 machines were slower: their `sequential` rates sum to 46.1 billion tasks a second. So **no row can be compared with the table above,** and neither change has been measured by itself. Each run is listed.

| Run | Result | Longest leave | Joiners over 2 s | Evictions without a fault |
|---|---|---|---|---|
| `closure-static` | Exact after 11.8 s | | None | None |
| `table-from-one-node` | Exact after 26.6 s | 5.8 s | All, up to 13.3 s | None |
| `closure-from-one-node`, twice | **None in 65 and 55 s** | 9.9 and 10.0 s | All, up to 18.5 and 25.4 s | None; 2 |
| Closure of 1.5 × 10^9 keys; 300 joins, 292 leaves, 23 pauses, 8 crashes | **None in 65 s** | Half took over 9.7 s, and **one was killed** | 29 of 299, up to 3.2 s | 1 |
| Table of 6 × 10^7 entries; 600 joins, 584 leaves, 44 pauses, 16 crashes | Exact after 120.7 s, **18 s after the last task** | 9.9 s | 148 of 512, up to 6.5 s | 8 |

No job restarted. So the answer to both questions is no:

- **The closure from one node** now admits all joiners, and its workers compute from second 25 on. The first machine still has no idle time until second 45 or later, and sends 6 to 19 MB a second, while the others idle for two thirds of the time.
- **The large closure** moves shards of 6 to 36 MB between saturated machines. 219 leavers reported a delayed leave. Its snapshots were refused, since they could need 34 GB and the first machine's disk had 25 GB free.
- **The large table's** snapshot began at about second 60 and was saved at 116. All of it passes through the first machine, which alone has the job directory, and had no idle time meanwhile. The others idled from the last task until that snapshot was saved. Why the result waited is not traced.
- **Ten of the 11 evictions** hit the nodes of two machines, for broken links to a different peer each time. That suggests a fault of those machines' network, which was not verified. The other node was silent for a lease under the closure's load.

The change of the splits [was not merged](bugs/founder-splits-partitions-before-handover.md). So the change of the joins has not run alone on many machines.

## One host

`benchmarks/main_job.sh` on an idle machine with 32 cores, in seconds: three runs each, alternately. Every answer was exact.

| Case | 0.4.0 | fb4b3ceb |
|---|---|---|
| `total` | 67.5, 62.1, 60.5 | 65.2, 62.6, 60.7 |
| `T3L 16x1` | 0.38, 0.39, 0.36 | 0.44, 0.42, 0.41 |
| `deep_tree_15us` | 3.96, 3.98, 3.95 | 3.99, 3.99, 3.98 |
| `table_search` | 7.74, 7.60, 7.58 | 8.07, 7.86, 7.77 |
| `many_rounds` | 3.52, 3.39, 3.41 | 4.05, 3.99, 3.97 |
| `branch_and_bound` | 0.54, 0.58, 0.49 | 0.57, 0.53, 0.66 |

A round takes 1.1 ms more than in 0.4.0, and the table search 3% more. Which fixes cost that is not traced.
