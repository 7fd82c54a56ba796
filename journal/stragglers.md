# Stragglers: a node measures itself against its neighbors, and leaves

The link is now [measured by the job's own traffic](link-speed-from-traffic.md).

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
that shared one core with 30 busy loops. A node that shared its core with 40 busy loops was removed after 2.6 s. [The measurements](measurements.md#slow-nodes) have the costs. Their link rows precede the fixes for delayed join requests and outages, and its CPU rows the rule on the worst samples.

## Two nodes that are cut off together

In a record of 16 real nodes at a load average of 70 (seed 83911), two nodes lost their inbound packets for 5.7 s. One rejoined, and left for 60 s
because "its link was saturated". A sample counted as answered if any peer had answered, which the other victim could do. It now needs a majority
of the peers. That cause was first only inferred, since a scenario that isolated two of five nodes during a link test passed with both rules.

The traffic of 27 and 39 Mbit/s in the records was the missing part. Each victim asks the other for a link test, which excludes the requester and so goes to unreachable
peers, and their own echoes keep the link "in use". `NeighborsThatAreCutOffTogetherAreNoStragglers` starts that exchange. It also drops their echo replies, since in the simulator a
fast echo between them otherwise ends it within three samples. It fails with the old rule on one of its three seeds.

## Lost echoes

In seed 711060 a healthy node lost the echoes of a link test. The test added one peer for each sample until it had asked all, and then waited for ever, so the link looked slower with
each sample. A running test now sends each of its peers an empty echo for each sample, which follows the large one on the same lane. That replaces the cancellation of old tests.

Seed 911466 (at 1f1a5fc, **simulated**) is still open. Four of 20 nodes had links of 5 kB/s and seven were isolated. A healthy node was evicted, and took its late echoes for the cause. By
reading, a neighbor that has not replied counts as one with a fast link. Requiring replies would miss the node whose own link delays them.

## CPU tests spread on an overloaded host (R51)

Twice a paused node was not evicted in 6 s, while nearly all nodes logged stalls of 0.75 to 2.6 s. A burst of 200 joiners had the same stalls and a false eviction. My first guess was a
message storm about the paused node. But the network threads of nodes that lived through it had used the same CPU time for each second as later ones. The clue was the length: both episodes
lasted 6.5 to 7 s, and a comparison lasts three leases.

A node that looks slow makes three neighbors spin a thread. All nodes shared one scheduling group, so that made further nodes slow, which asked three more. The load average rose from 62 to 125 with
40 nodes. Each late timer also switched a node to a tick of 5 ms. A stalled node rightly accuses nobody, so nothing was evicted. Why a pause starts it is not shown.

A node whose own share was below a quarter in the last 6 s now runs no test: it has its answer. And the frequent tick starts only after a delay that the run queue does not explain.
The two were only measured together, in one run each, on a loaded host:

| Case | Before | After |
|---|---|---|
| 12 nodes and 12 busy loops on two CPUs, one node paused for 7 s: stalls of the other nodes in 18 s | 23 | 0 |
| The same: pause to eviction | 3.2 s | 2.1 s |
| 216 nodes with sleeping tasks on 16 CPUs, 3 to 5 s after a burst, load average 140: CPU time of a node | 106 ms/s | 6.8 ms/s |

The last row also contains the transport's changes, which explain a small part at most.

## A slow link between two nodes

With two nodes there is no third link to compare with, and no way to tell which end is slow. Neither is needed: the question is whether the job is faster without the link.

| Option | Verdict |
|---|---|
| A fixed minimum speed | On paper: a copy of large state over a working link would remove the only backup again and again. |
| The waiting time in the committed statistics | Built first. Checkpoints wait for the same link, so the figures come too late. |
| **The link is saturated below 250 Mbit/s, and fewer than half of the workers run, for a lease** | Chosen. The node that is no voter leaves. |

Behind 10 Mbit/s, with table values of 10 kB, the second node now leaves like a fifth one does. A second node whose workers stay busy remains, even if it slows the first.


## A link of 1 Mbit/s on real machines

With one member at a time at 1 Mbit/s, there were 37 evictions in 170 s. The logs show two causes.

- One node was admitted 17 times during its backoff of 60 s. A delayed join request admitted it, the first ping made it send another request and ended its delay, and the link delayed those in turn. A request that follows a ping
  now only fetches the view and starts no join, and a ping no longer shortens the delay. Requests from before the verdict can still admit it once each.
- Another node was evicted seven times, 1 to 4 s after each join, before any comparison could finish. Three such memberships in a row now count as the verdict, if no peer answered it for half a lease in the last one. That
  condition keeps the endpoint of one broken link on its shorter backoff. Two in a row could, by estimate, be unrelated faults of a promise check.

Each has a scenario. The run on real machines was not repeated.

Seed 39 with `--large-results` (at f3d8202, **simulated**) has a false straggler while the coordinator stalls for up to 0.7 s at a time. It is not traced.
