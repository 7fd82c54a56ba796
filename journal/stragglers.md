# Stragglers: a node measures itself against its neighbors, and leaves

## Problem

Every entry waits for its slowest replica, and every phase for its slowest worker. With `benchmarks/elasticity/measure_slow_nodes.py` on
version 0.1.0, one run each, a seventh node that was stopped for 495 ms of every 500 made a job of 20 s take 1.07 times as long, 2.8 times with 20 rounds
(5.7 as the founder), and 9.5 times with tasks of 1 s. A joiner behind 100 Mbit/s cut the task rate to 8.5% for the next minute. Behind 10 Mbit/s
the rate was 79%, and the joiner was evicted four times.

## Duplicates first

| Retry | Before | Now |
|---|---|---|
| `RequestStream` | All batches, from 125 ms on | A probe, whose reply follows all earlier replies. A batch without a reply by then was lost. |
| A backup's log for a new primary; a wave's reply | The whole answer for each repeated request | Above 1,400 bytes, only after an echo has shown that the previous answer has left the connection |
| A waiting client's routes | 64 routes every 10 ms | No routes if the client's epoch is current |

Logs, copies and channels already probed. Pings, reports, steal requests and bound repairs are still repeated, since they are about as small as a probe.
The gain of this step was not measured by itself. An earlier prototype of the first row rose from under 12 to about 120 tasks per second behind 100 Mbit/s,
and still lost up to 96% behind 10 Mbit/s.

## What to measure

These were compared by reasoning only.

| Signal | Verdict |
|---|---|
| Tasks per second | A long task looks like a slow node. |
| CPU time per wall time | So does a task that sleeps or waits for a child process. |
| The neighbors' round trips or commit times | One signal for CPU and link, but it accuses the home of a hot object, and then its successor. It misses starved workers beside a responsive network thread. |
| The kernel's `tcpi_delivery_rate` | Covers the sender only, and has no model in the simulator. |
| **Running time ÷ (running + runnable time), and the delay of timers** | Chosen for the CPU. The first sees other processes and quotas, the second SIGSTOP and a paused virtual machine. Neither depends on the tasks. |
| **Bytes per second while an echo of 512 KiB is in transit** | Chosen for the link. All traffic counts, so a hot node shows its link's full speed. |

Passive figures of the neighbors are useless: the straggler has made them idle. So a node whose own figure looks slow asks three neighbors to measure
the same thing now. An idle neighbor spins one thread for that, or a single long task on an overloaded host would look slow beside it. A link needs both a
quarter of the speed and four times the echo time, since an idle node among saturated ones has little traffic.

The verdict needs three consecutive samples and a lease, so whatever a pause may do, slowness may too. The thresholds are a tenth for the CPU and a quarter
for the link, because a short test underestimates the fast side. A node that is slow among slow neighbors stops comparing for 2 to 60 s.

## What to do with it

| Option | Verdict |
|---|---|
| A member without tasks, replicas and vote | On paper: it would still be in the tree, and in every wave. |
| A leave | On paper: it runs at the straggler's pace, behind its queues. It remains the fallback. |
| **An eviction, if two other replicas of each shard remain (R29)** | Chosen. It takes one view. |
| A test before each return | On paper: the CPU needs a load, and the link a protocol for non-members. A backoff of 1, 4 and 16 minutes costs two episodes in three minutes. |

## What failed

- Behind 10 Mbit/s, the neighbors' replies and the pings waited behind the same queues, so the node was evicted for silence three times before its first verdict.
  Now an eviction during a saturated link counts as the verdict, unless the neighbors have reported slow links too.
- The verdict could come, and its report be too late, so `status` named nobody. Only a member can report, so such a node joins once more and leaves at once.
- That join sent several requests, which the link delayed. One admitted the node again during its backoff, and the cycle repeated nine times. A node that is admitted
  during its backoff now reports itself at once.
- A node that was cut off from its peers, while clients still reached it, looked saturated. So did one on the small side of a partition. A slow link sample now counts only if a neighbor
  answered during it. Three of 9,000 seeds and one test on real processes had shown that.
- Every sample had to be below a tenth, so one longer time slice restarted the comparison. On a host at a load of 140, the job with rounds once took 1.40 times as long. A streak now
  tolerates samples up to a quarter, and its mean decides.
- When all nodes stalled at random, the neighbors' latest samples could happen to be good. Their worst samples now count, and below a quarter the comparison lasts three leases. None of 300
  simulated runs of a minute then had a straggler.
- In the simulator a founder with a saturated uplink made a joiner look slow. The model had counted bytes when they were queued.

## Healthy nodes

On real processes, nobody was removed with a third of a core, with all nodes stopped for 95% of the time, or with one long task among four idle nodes
that shared one core with 30 busy loops. A node that shared its core with 40 busy loops was removed after 2.6 s. [Performance](../docs/performance.md#slow-nodes) has the costs. Its link rows precede the fixes for delayed join requests and outages, and its CPU rows the rule on the worst samples.

## Two nodes that are cut off together

In a record of 16 real nodes at a load average of 70 (seed 83911), two nodes lost their inbound packets for 5.7 s. One rejoined, and left for 60 s
because "its link was saturated". A sample counted as answered if any peer had answered, which the other victim could do. It now needs a majority
of the peers. That cause is inferred from the code: a scenario that isolates two of five nodes during a link test passes with both rules, so it was not kept.
