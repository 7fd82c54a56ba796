# Changes of membership on saturated machines

## Question

On 500 machines, tables and closures finish with a change every 10 s. On one host with CPU quotas, leavers still miss their notice, and an earlier commit evicted three healthy nodes of 300 with a change every 5 s. One host cannot show the cost of a real packet.

Does a search on 300 saturated one-core machines lose its run, evict a healthy node or kill a leaver if it starts on one node, gets 200 joiners at once, or has a change every 5 s beside pauses and crashes? `benchmarks/full_size/make_overload_plan.py` has the runs.

## Results

Each cell is one run, on another set of machines for each commit. The first column has dc1d2e01. The second has 6133e2dc, with the limits on batches of 49d4f072, and without the priority of missing replicas of 2532979d.
Every result was right. "Late" counts the joiners that got work after over 2 s.

| Run | Before: result, last leave, late | After |
|---|---|---|
| `table-from-one-node` | **None in 50 s. The founder was killed, 18 nodes were evicted, and the job restarted.** 299, up to 8.5 s | 24.9 and 30.4 s; 6.1 and 9.1 s; **298 and 299, up to 16.6 s** |
| `closure-from-one-node` | 15.1 s, 4.4 s, 299 up to 5.8 s | **None in 25 s**, 9.9 s, **299 up to 14.3 s** |
| `table-replacement` | 12.3 s, 1.9 s, 0 | 14.5 s, 3.2 s, 0 |
| `table-fast-churn` | 11.4 s, 1.1 s, 0 | 13.5 s, 1.4 s, 0 |
| `table-faults` | 16.7 s, 3.0 s, 0 | 18.6 s, 2.4 s, 0 |
| `large-table-fast-churn` | 25.7 s, 4.8 s, 23 up to 2.3 s | 24.5 s, 5.1 s, 0 |
| `closure-fast-faults` | 15.9 s, 4.6 s, 0 | 12.8 s, 2.3 s, 0 |
| `references-replacement` | 24.4 s, 1.2 s, 0 | 24.4 s, 1.0 s, 0 |

Apart from the first cell, no run restarted, killed a leaver or evicted a healthy node. Each result came within 3.7 s of the last task. A table without any change took 10.8 s on the second set.

## What the runs show

- A job that starts on a third of the machines survives 200 joiners, the leave of all its first nodes, and a change every 5 s with pauses and crashes. These jobs last only 11 to 26 s, so they see two to four changes.
- A job that starts on one node is the limit. That machine also stores the job and admits the joiners. It had no idle time while the others idled for over 60%, and its leave can take nearly the whole notice.
- The two closures cannot be compared. In the first, the founder started 5 s late, so it had no keys when the joiners came. The second had 3 s of keys, and its time limit was too short to show whether it ends.
- The three small tables took 11% to 19% longer afterwards, and the large one and the closure less. With one run on different machines, that is neither shown to be a cost of the fix nor ruled out.

## Cost on one host

`benchmarks/main_job.sh` ran three times each, alternately, on 32 otherwise idle cores. 40039a3d has these fixes, and those for large data and for memory.

| Seconds | Release 0.4.0 | 40039a3d |
|---|---|---|
| Total | 60.5, 64.5, 76.2 | 59.2, 59.8, 64.5 |
| `table_search` | 7.5, 7.6, 8.1 | 7.7, 7.8, 7.8 |
| `many_rounds` | 3.4, 3.5, 3.8 | 3.6, 3.9, 4.0 |
| `branch_and_bound` | 0.50, 0.52, 0.56 | 0.53, 0.58, 0.59 |

The ranges overlap in each row. The medians of the last two are 13% and 12% higher.
