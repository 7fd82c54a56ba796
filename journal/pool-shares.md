# Shares of the pools by speed

**Problem.** Every member got an equal share of the keys and objects, and a commit needs every replica. So an all-to-all search ran at the node count times the rate of its slowest node: a seventh node with a quarter of the others' CPU time
made a closure 2.7 times slower. On 300 and 500 machines the slowest was the first, which has the storage node, a working node and the coordinator.

**Decision.** Each member has a share from 1/8 to 1, by which the planner divides the weights of its primaries and replicas. A member with a reduced share gets a new replica only if no other fits.

| Member | Share | Why |
|---|---|---|
| Without workers, beside a working node, in a job on several hosts | 1/8 | Its host already has a share. |
| On the coordinator's host, if that has at most 1/32 of the members | 1/8 | Every join and leave waits for it. |
| Saturated for a second, while the median member is busy for at most 60% of the time | Its speed against the median, for 5 minutes | The others wait for it. |

A speed is the node's traffic divided by its utilization. So the home of a busy object, which is saturated by more traffic, keeps its share; its successor would be saturated too. The coordinator collects the loads by a wave twice a second,
and only while the job has keys, or its object shards hold 64 KiB for each member.

**Measurements.** A table search with churn on 300 one-core machines, one run each. The second run also had the [packet budget](packet-budget.md), so the gain of the shares alone is not known.

| | Equal shares, a change every 10 s | With shares, a change every 5 s |
|---|---|---|
| The coordinator's round trip under load | Up to 2 s | Up to 0.23 s |
| Longest time without a view while leavers waited | 4.4 s | 1.1 s |
| Evictions of nodes without a fault | 3 | 3 |
| Result | None in 75 s | Exact, after 52 s |
| Leavers that were late | 57 had not left after 7.5 s | 7 had not left after 7.5 s, and 1 of 373 was killed |

In the first run, another voter twice took the role over, and the second time 21 of 25 leavers were gone within a second. That is what pointed at the coordinator's host. Measurements reduced five shares in the second run, and four in a static one.
Both runs preceded the changes to hedged reads and probes, and that static run did not end within 40 s, so they give no ratio of efficiencies. The one snapshot of each run, of 230 MB through the first machine, took 34 s and 25 s.

| Other option, by reasoning | Why not |
|---|---|
| The CPU share that the straggler detector measures | It misses a slower processor, and a node that needs no CPU has none. |
| Each node compares itself with three neighbors | It cannot bound the number of reduced shares. |
| Raise a share when the node's load falls | Its workers fill the time that the pools leave, so the load does not fall. |
| Spare all seven voters | A majority of them answers in time anyway. |

**Limits.** A slow link reduces no share. Nothing changes while most members are busy, also if one is three times slower. Each reduction and restoration moves shards.
