# The fault budget expected a crash to be repaired during an overload

**Found by.** CI's fixed seeds 2828 and, with `--large-results`, 75 at 797efe4d. Changed message sizes had made them draw other faults.

**Symptom.** `shard count: retiring shard N is not deleted`. In both, a shard had lost all replicas, although the faults were within the budget.

**Cause.** The budget took a crash for repaired two leases and a second later, also during an overload. The protocol promises no such thing, so the fault model was wrong.
Two failures of one kind suggested a regression, but the code of failure detection and replication is that of release 0.4.0.

| Seed | First crashes | Why they were not repaired | Admitted next |
|---|---|---|---|
| 2828, 2 replicas | The coordinator, at 2.69 s | Its link of 1 MB/s had a queue of 2 s. Long round trips stretch the lease (R250), and a second overload began at 6.51 s. | The other replica, at 7.71 s |
| 75, 4 replicas | Two replicas of a shard, by 1.48 s | From 1.60 to 5.59 s all links carried 1 MB/s, and the copy of the padded shard to its learner did not complete. | The other two, at 5.02 s |

**Fix.** The repair time of a crash does not elapse during an overload. It is unchanged for other faults, and so is the excuse for an eviction.
Restarting the repair time after each overload would excuse more, and asking the view whether the replicas are back would excuse a protocol that never restores them.

**Cost.** Random seeds no longer require a repair within that time during an overload. `Overload.R250SilentNodeIsEvictedWithin40RoundTrips` and `SaturatedLinks` bound the eviction there.

**Test.** `Overload.CrashIsRepairedWithinTheRepairTimeAfterTheOverload` crashes the second replica at the first moment that the budget allows.
`Overload.ExtendsTheRepairTimeOfAnEarlierCrashOnlyByItsDuration` bounds the extension.
