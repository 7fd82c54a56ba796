# One late echo made an evicted node a straggler

**Found by.** The simulator, in seed 52003820 at 5e731dd.

**Symptom.** A healthy node was evicted during an outage of most others, blamed its own link, and stayed away for a minute.

**Cause.** That verdict needs two slow samples. One echo of 0.21 s, which an outage of its peers had delayed, ended 2 ms into the second sample and supplied both.

**Fix.** The sample that gives the verdict must itself have waited 100 ms for the echo.

**Cost.** None.

**Other cases.** The earlier seeds belong to other commits. At f897969 and its predecessors, 12,000 fresh seeds and 12,000 with `--overlaps` showed no false straggler and no false eviction.

**Test.** `SlowNode.OneLateEchoThatEndsInASecondSampleExplainsNoEviction`. `LateEcho.ThatSpansTwoSamplesExplainsNoEviction` runs the seed, which no longer reaches the case.
