# A leaver behind a broken link misses its removal

**Found by.** The model that wrote R154, in simulation.

**Symptom.** Five of six nodes leave, and one of them cannot reach the sixth. In 3 of 40 seeds a leaver did not leave within its notice. The run finished in each.

**Cause.** In the traced seed, one view removed the last three leavers. The two that reach the staying node exited at once, so nobody could tell the third.

**Fix.** A rejection lists the leavers that its sender's recent decisions have removed, and a removed node passes it on to those among its neighbors and co-replicas.
Sending the view instead would not do, because the rejection of any message can overtake it.

**Test.** `UninformedLeaver.ExitsWithinItsNotice` had stopped reaching the race, in 199 of 199 seeds. `LeaverExit.OnlyNodesThatTheSameViewRemovesReachIt` forces it: 40 of 40 seeds fail without the fix, and none with it.
