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

**Lead.** With an experimental timing of joins, one seed of `NodeWithAThirdOfTheSpeedStays` removed a node 0.2 s after the end of a slowdown of all links. It did not
recur in 40 seeds with the final timing. Requiring the comparison to hold in two consecutive samples was not tried.
