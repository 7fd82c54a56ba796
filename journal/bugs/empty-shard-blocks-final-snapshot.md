# The empty shard of a crashed joiner prevented the final snapshot

**Found by.** The simulator, in seed 72000127 with `--overlaps` at 0bfb166.

**Symptom.** All nodes left, except one that was silent and a joiner that had crashed before its admission. The leavers held all data, and saved no final snapshot.

**Cause.** The joiner's new shard had those two as its only replicas. One was an established member, so the shard was not pending, and their eviction made it unavailable.

**Fix.** A new shard is also pending if it has fewer replicas than the members could give it (R57). It then starts again on a voter.

**Cost.** A join takes a second view while fewer nodes stay than `--replicas`, and others are leaving.

**Test.** `LastCopy.R57JoinerThatExitsBesideASilentNodeKeepsTheFinalSnapshot`
