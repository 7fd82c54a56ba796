# Healthy nodes left as stragglers

**Found by.** The simulator, in seeds 91002414, 91005888, 91016667 and 91029714 at e21c171.

**Symptom.** A node without a fault declared itself slow, and left for a minute.

| Cause | Fix | Test in `SlowNode` |
|---|---|---|
| Its link test spanned an outage, and those of its neighbors began after it. | A link verdict needs 100 ms of waiting for an echo within its own sample. | `LinkTestThatEndsWithAnOutageMakesNoStraggler` |
| All neighbors lacked CPU time, and echoed late. | Their stalls explain an echo time of up to a lease. | `LateEchoesOfNeighborsThatLackCpuTimeMakeNoStraggler` |
| Several delayed admissions and evictions arrived together, and counted as short memberships in a row. | R124 | `R124EvictionsThatArriveTogetherCountOnce` |

The checker also took the repeat of a verdict, by a node that is admitted during its backoff, for a new one.

**Cost.** A slow link among stalled neighbors is detected later.

**A further cause.** These fixes left a false verdict [at the end of a slowdown of all links](end-of-slowdown-makes-straggler.md), in seed 37 of `NodeWithAThirdOfTheSpeedStays`.

**Failures that are no bugs.** Outside the suite's seeds, three scenarios of `SlowNode` can miss their own precondition. The first two fail in these seeds at e21c171 too.

| Scenario | Seeds | Trace |
|---|---|---|
| `SecondNodeThatWorksBehindASlowLinkStays` | 16 of 60, such as 4, 21 and 26 | The workers ran for 0 to 49% of the 2 s before the verdict, sampled every 10 ms. The verdict follows the rule for two nodes. |
| `NeighborsThatAreCutOffTogetherAreNoStragglers` | 7 of 60, such as 4 and 21 | The outage of 3 s ends before the second eviction. In a longer one, that takes 3.3 to 3.5 s, within the bound of two leases. |
| `R124EvictionsThatArriveTogetherCountOnce` | 6 | The joiner learns of three delayed evictions, and the scenario waits for four. It becomes no straggler. |
