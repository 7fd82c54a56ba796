# Every kind of search on 1,000 machines

## The question

Only bushy trees and one clique search have run on 1,000 machines, on a build that sent every report to the coordinator. Since then the job has gained a congestion
window, two-hop routing, a client log, and snapshots through the one member that has the directory. One host cannot give 1,000 nodes a core each, and the
simulator has underestimated 200 machines by up to half. So:

1. Do the five promises hold at 1,000 nodes, under churn, bursts of 200, a relocation, a crash at 10^12 tasks, a partition, the loss of a rack and a power loss?
2. Do a closure, a search with many rounds and a branch-and-bound stay exact there under churn, without an eviction of a healthy node?

The customer asked for this size, so no smaller cluster answers it. The plan is `benchmarks/elasticity/make_plan.py 1000`, rehearsed on 16 network namespaces.
Its search with a lookup table is left out, because it has not yet finished on 200 machines.

No more than 500 machines were available, so the plan ran at that size, with the same work for each machine and the same bursts of 200.
A later request for 1,000 was refused too. All figures are single runs on machines that spend about 250 µs of CPU time on a packet, with a round trip of about 3 ms.

## The first answer, at 4052e1c

Seven of nine runs were exact, and none evicted a healthy node. The checksums of the trees equal those of `sequential`. In `outages`, exactly the 50 machines that were cut off and the 49
that lost power were evicted. After the power loss of all, the first machine needed 5.3 s to decide that run 1 was dead. Three things failed:

| Fault | Cause | Change |
|---|---|---|
| With fewer initial nodes than machines, those nodes got work after 3.5 s instead of 0.6 s. | The 166 launchers without a node all dialed the first machine, which was the only member, and has one core. | They wait until the initial nodes have joined. |
| `rounds` finished 21 of 60 rounds in 50 s, on idle CPUs, with one stall of 13 s. | [Every proposer pinged the home of the record, and one stall raised a link's pacing interval many times.](record-home-overload.md) | Both rules changed. |
| `closure` was 99.3% done at its limit of 90 s. | Its partitions were created on two members. The tail probably waited for the workers beside the saturated coordinator. | A pool waits for half of the initial nodes. |

## The second answer, at d69609d

The question was whether those changes hold on the cluster that had the faults, and whether the table search works with [batches](table-batches.md). It had not finished on 200 machines,
so including it departed from the plan. These machines were slower: tasks were preempted for 8.9% of the static run, against 7.3%.

| Run | 4052e1c | d69609d |
|---|---|---|
| `static`: efficiency | 90.0% | 87.7% |
| `churn`: efficiency; elastic | 82.4%; 91.6% | 82.2%; 93.7% |
| Its initial nodes' start to busy, median | 3.4 s | 0.57 s |
| Its time spent joining; waiting for work | 6.3%; 0.8% | 1.5%; 4.0% |
| `bursts`: efficiency; elastic | 83.8%; 93.2% | 85.4%; 97.3% |
| `rounds` in 50 s | 21 | 44 |
| `closure` in 90 s | 99.3% done | No result; two leavers killed |
| `table` in 90 s | | No result; one healthy node evicted; over 100 leavers killed |

The start is fixed. The rounds have no long stall, but take three times as long as the simulator's 345 ms. The rise of waiting under churn is not traced. The timeline of the closure ends at second 10, because no wave of it
completed between two views, so its progress is unknown. The table search filled one table in about 50 s, with 95% of its time in object waits. From second 60 on, views slowed to one a second and less, and
leavers missed their notice. That is when the first snapshot was due through the first machine, which also coordinated. The evicted node had logged stalls of 0.8 s, and so had probably lost its CPU to the packets.

## On 200 two-core machines, at d69609d

The question was whether the new pacing slows a large closure, on a size that has earlier figures. The closure under churn took 55 s against 45 s, and the empty round 94 ms against 76 ms. The static closure
had no result in 55 s, against 24 s, and the one on 25 machines none in 28 s. In both, the hypervisor took 50% to 62% of the time of the same machine, which stayed at 90% load while all others were idle. The job on 25 machines does not use the new
pacing. So the slow machine is the likely cause, but these runs do not exclude a regression. They do show that a partition never moves off a slow node.

The table search, without `--batch-reads`, was in the fill of its second table after 60 s. A fill took over 20 s, where the earlier run needed 11 to 16 s and the simulator predicted a gain of 4 times.
Relayed batches are therefore not shown to help on real machines, and may cost time there.

## Next

1. Keep the coordinator off the one member that writes all snapshots.
2. Weigh a node's share of the partitions by its measured speed.
3. Time the relayed batches against direct ones on the same 200 machines, alternately, and calibrate the simulator with that.
