# A retained leaver inherited a primary, and delayed its retirement

**Found by.** The simulator, in seed 91006780 at e21c171.

**Symptom.** A retiring shard was not deleted within its deadline.

**Cause.** `hand_over_shard` dropped the old primary before it checked whether the primary is a retained leaver. So the next leaver in the set kept the role for its own retention period.

**Fix.** R125: the check precedes the drop. No cost is known.

**Test.** `Planner.R125RetainedLeaverInheritsNoPrimary`
