# A leaver behind a broken link misses its removal (open)

**Found by.** The model that wrote R154, in simulation.

**Symptom.** Five of six nodes leave, and one of them cannot reach the sixth. In 3 of 40 seeds a leaver did not leave within its notice. The run finished in each.

**Cause.** In the traced seed, one view removed the last three leavers. The two that reach the staying node exited at once, so nobody could tell the third.

**Attempt.** R154 keeps the run alive in this case. No fix of the exit was tried: a removed leaver would have to pass its last view on, and it often receives only a rejection.

**Test.** `UninformedLeaver.ExitsWithinItsNotice` is an expected failure.
