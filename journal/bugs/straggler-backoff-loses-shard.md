# A straggler waited out its backoff with the only copy

Found by a model that tested e13a3b1.

**Symptom.** With `--replicas 1`, a straggler stalled during its handover and was evicted. It waited for 60 s, and the job restarted after 30 s.

**Cause.** The backoff applied to a frozen holder too. So did the delay after an eviction for a broken link, which exceeds the recovery timeout with a long lease.

**Fix (R56).** A [frozen holder](fenced-leavers-drop-last-copies.md) joins again without any delay. A straggler reports itself again under its new id,
hands over, and starts its backoff then.

**Cost.** One more short membership of the slow node.

**Test.** `LastCopy.R56StragglerWithTheOnlyReplicaHandsOverBeforeItsBackoff`.
