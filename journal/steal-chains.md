# Chains of steals on machines that stall

**Problem.** T3L with tasks of 276 µs did not finish in 120 s on 500 one-core machines, against a limit of 61.6 s (where-the-time-goes.md). A thief's checkpoint waits for the delivery of its chunks (R38), and its own thieves wait
for that checkpoint. So the commits of a chain of steals are serial, and each waits for the stalls of three nodes. A node takes part in 30 to 130 transfers per second, so the chains joined, some member of each was always stalled,
and R40 stopped whole regions from giving work away.

## The roofline

The number of pending tasks of a binomial tree is a random walk, in any order of execution. For T3L it averages about 13,000, or 26 on each of 500 nodes, and a node's load changes by that much in 50 ms.
So the steal rate is a property of the tree: 10 to 50 per second and node, for loads of 40 to 10. A steal takes 13 messages: 2.7 requests, 1.6 refusals, the speculative transfer, 4.7 for commits, the delivery, its reply, and others.
At 250 µs for each end, that is the CPU time of 24 tasks, to move about 10. Without replication it is 7.

## The simulator charged a packet a quarter of its cost

With `--cores 1 --workers 4`, a message delayed one of four slow workers by its CPU time, and an idle worker left a quarter of the core unused. The busy workers now share the cores. All **simulated** figures below are of
that model, with `--workers 4 --cores 1 --delay-us 1000 --message-cpu-us 250` and brief stalls.

## Options for the chains

**Simulated**, the first 12 s of T3L on 300 nodes, one run each:

| A thief may pass on work before its delivery | Efficiency | CPU time of messages |
|---|---|---|
| Until R40's deadline of 125 ms, as before | 25.6% | 24% |
| For 10 ms, inherited along the chain | 45.5% | 39% |
| Never | 53.0% | 39% |
| Never, and it keeps requests for up to 10 ms | 54.0% | 36% |
| Never, and a victim stops after 20 ms without its commit | 52.8% | 39% |
| For comparison: `--replicas 1` | 74.3% | 15% |

Earlier trials had only lengthened the deadline. A shorter one is better, since a node that has just stolen has little to give anyway.

"Never" would undo what speculation was built for: the spread of large tasks, and the scatter of a short round, need chains of depth log N. In both, a node receives one transfer or a few at once.
**Chosen:** a thief passes on undelivered work only if it has had no delivery within 125 ms and this phase. On T3 with 96 nodes, whose load per node resembles that of T3L on 500, this takes 53.0% to 66.0%, and equals "never" within the noise of 2 points.
The rule only refuses some steals, so no safety rule changed, and I wrote no exhaustive model. A silent node now holds back only its direct thieves on a deep tree.

I expected that overlapping the commits would be necessary. A throwaway model, with one task or message per step on 256 nodes, bounds what it could gain (**modelled**; loads of 10, 20 and 40, combined):

| Protocol | Efficiency | Verdict |
|---|---|---|
| No work is passed on before its delivery | 65.4% | Chosen |
| Conditional checkpoints, whose commits overlap at no cost | 66.7% | Not built: a new kind of log entry, in snapshots and recovery too, for 1.3 points |
| The first, with one request at a time until the node is idle, fewer acknowledgements and lazier deliveries | 68.8% | The base of the next rows |
| A victim delays its commit by 3 to 5 ms, so that steals share it | 70.1% | No gain on real machines |
| The reply to a delivery takes no packet | 70.3% | Not built |
| Overlapping commits, only every 110 ms | 76.1% | Rejected: every node would always depend on every other, so one crash would roll back all |
| No replication | 77.2% | |

A reserve of committed chunks was rejected on paper: of 26 tasks, too many would have to lie idle. Larger shares do not shorten the chains: a half instead of a third lost 0.7 points in the model, and 5 in the simulator.
A search over 13 parameters of the policy gained 4 points in the model, nearly all by the next change, and free knowledge of all loads 3 more.

## Idle workers without an idle core

These machines run four workers on one core. A node sent two requests as soon as one worker was idle, although its core was busy. An idle worker now causes steals at once only if a core is idle too, and a node with one core
sends one request at a time. Tasks may sleep, so the node still asks 125 ms after its latest chunks. Nodes with a core for each worker behave as before.

## Measured

The first 18 s of T3L on 300 machines, one run each: the workers' share of the CPU time, and the packets per second and machine. The series ran at different times, and a packet cost about 18% more in the second,
so compare only within a column.

| Variant | Series 1 | Series 2 |
|---|---|---|
| Before | 48.3%; 847 | |
| Short chains | 55.5%; 828 | 46.1%; 819 |
| + an idle worker steals only for an idle core | | 49.7%; 779 |
| + one request at a time: **kept** | | 51.3%; 699 |
| Instead, no watermark and a threshold of 1.2 | | 50.1%; 692 |
| Instead, commits delayed by 5 ms and deliveries by 125 ms | | 49.3%; 722 |
| All of these, with a watermark of 0.2 | | 51.0%; 612 |
| Short chains, deliveries delayed by 125 ms, two requests only if all workers are idle | 56.4%; 818 | |
| + the idle core, a watermark of 0.2 and a threshold of 1.2 | 59.6%; 723 | |
| Short chains and delayed deliveries with `--workers 1` | 63.8%; 632 | |
| Short chains with `--replicas 1` | 70.6%; 380 | |

The simulator had put the last two kept changes at a loss of 3 and 5 points, in single runs. A likely reason is that it omits TCP's own acknowledgements, and so favors policies with more packets.

## Other searches

| The rule for chains alone, **simulated**, one run each | Before | After |
|---|---|---|
| T3 on 48 nodes with 4 cores, with stalls | 54.6% | 69.5% |
| The same without stalls | 83.8% | 83.2% |
| A round of 55 ms on 100 nodes; with `--irregular` | 221 ms; 309 ms | 215 ms; 309 ms |

With all changes and those to flow control, `--binomial-tree 2000 0.1996 5 1` on 96 one-core nodes went from 35% to 50%, and with 32 workers on the core from 31% to 36% (**simulated**).
There an idle worker takes every chunk, so a node with fewer than 32 tasks has none to give.

**Measured** on one loaded host, alternately: `flow-shop 30` as 4 × 2 ran a median of 19.7 million tasks before and 19.3 after (21 runs each). With 100 tasks of 10 MB, all initial nodes were busy after 0.68 to 0.73 s before, and 0.64 to 0.68 s after.
T3L as 4 × 2 took 0.24 to 0.30 s and 0.25 to 0.28 s. T3XXL as 6 × 1 took 6.0 to 7.0 s and 6.5 to 7.1 s, and its workers waited for under 1% of the time in both.

## What stands in the way

The goal of 90 s needs 68% for the whole run. The first 18 s on 300 machines are easier than that, with 48% against 42% before, and even without replication they reach only 71%. The packets take a quarter of these machines,
and each variant that sent fewer was idle for longer instead. Of the options above, only commits that are independent of steals would remove half of the packets, and they make one crash roll back every node.
