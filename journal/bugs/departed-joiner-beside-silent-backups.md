# A departed joiner and its silent backups lose an empty shard

**Found by.** The simulator, in seed 153 with `--overlaps` and an experimental change of the lanes.

**Symptom.** A joiner ended before it learned of its admission, while the backup of its new shard was silent. The run was lost with `shard_lost`, although that shard held nothing. With three replicas
it takes two silent backups.

**Cause.** A new shard with a full set and an established replica serves at once, so no view can tell that it has never served.

**Fix.** R57: a new shard is pending if any replica is a joiner without a vote. A set with half of the voters was exempt at first, since those voters cannot all be evicted.
That left a case: the voters change, and then both backups fail, all before the departed joiner is evicted. The exemption is deleted, and
`KnownDelays.BackupsThatCrashBeforeTheEvictionOfADepartedJoinerLoseNoShard` passes.

**First attempt.** Without the exemption, the start of every job took more views, and four scenarios failed on their changed timing. One of them showed
[a false straggler](false-straggler-verdicts.md).

At the later deletion two scenarios failed. Both had asserted what only some seeds do, also with the exemption: a second node that keeps its work (69 of 100 seeds), and a straggler verdict (43 of 60).

**Cost.** Most joins take a second view. Under churn the coordinator can defer it by 20 ms and 0.2 ms for each member. It was not measured on real processes.
`Retirement.JoinIsOneViewAlsoWhileShardsRetire` became `JoinTakesAtMostTwoViewsAlsoWhileShardsRetire`, with the same 100 ms until work.
The set-up of `SpeculationRules` now takes any victim with enough tasks, since its fixed one had too few in one seed.

**Test.** `LastCopy.JoinerThatExitsBesideSilentBackupsLosesNoShard` fails in 40 of 40 seeds without the fix, and in none with it.
