# A neighbor without a reply made a healthy node a straggler

**Found by.** The simulator, in seed 3039 at b011138.

**Symptom.** All neighbors of a healthy node stalled for up to 2 s at a time. The node found its link slow, and left for a minute.

**Cause.** Late echoes are [explained by stalls](false-straggler-verdicts.md) if all compared neighbors lack CPU time. Two of three replies suffice for a verdict, and
the third neighbor, whose stalls had delayed its reply, counted as one with ample CPU time.

**Fix.** A neighbor that has reported no measurement is no evidence against that explanation.

**Cost.** A slow link beside two stalled neighbors is detected only after the third has replied.

**Test.** `SlowNode.LateEchoesOfNeighborsThatLackCpuTimeMakeNoStraggler`, whose cases with two replies fail in two of three seeds without the fix.
