# One late echo made an evicted node a straggler

**Found by.** The simulator, in seed 52003820 at 5e731dd.

**Symptom.** A healthy node was evicted during an outage of most others, blamed its own link, and stayed away for a minute.

**Cause.** That verdict needs two slow samples. One echo of 0.21 s, which an outage of its peers had delayed, ended 2 ms into the second sample and supplied both.

**Fix.** The sample that gives the verdict must itself have waited 100 ms for the echo.

**Cost.** None.

**Test.** `LateEcho.ThatSpansTwoSamplesExplainsNoEviction`. It runs that seed, so a change to the protocol can move the case away from it.
