# A departed joiner and its silent backups lose an empty shard

**Found by.** The simulator, in seed 153 with `--overlaps` and an experimental change of the lanes.

**Symptom.** A joiner ended before it learned of its admission, while the backup of its new shard was silent. The run was lost with `shard_lost`, although that shard held nothing. With three replicas
it takes two silent backups.

**Cause.** A new shard with a full set and an established replica serves at once, so no view can tell that it has never served.

**Why it stays open.** Making every new shard pending (R57) would cure it, at the cost of a second view in each join. That changes the timing of every join, and was found too late to be tried.

**Test.** `LastCopy.JoinerThatExitsBesideSilentBackupsLosesNoShard`, an expected failure.
