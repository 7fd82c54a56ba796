# The votes moved to a silent node

Found by a model that tested e13a3b1.

**Symptom.** One of seven nodes fell silent, and the others got their notice within the next lease. The silent node became the
only voter. No eviction and no final snapshot followed, and 1,171 of 1,175 acknowledged increments were lost.

**Cause.** A silent node reports no notice, so it looks like one that stays. The coordinator pinged only new voters, and
accepted an answer that could be a second old. The planner made the same mistake with replicas: if fewer nodes stay than a shard has
replicas, a leaver needs no learner to replace it, and its copy was dropped at once in favor of silent ones.

**Fix (R54).** A set of voters shrinks only after each of its members has answered a ping that was sent after the set was chosen.
A new voter needs such an answer too. A replica set shrinks below `--replicas` only after one remaining replica has given one. Until then
the leavers keep their votes and copies, and evict the silent node as usual.

**Rejected.** Leaving known suspects out of the new set: a notice 50 ms after the silence precedes every suspicion. Asking only a majority
of the new set: the run then tolerates no further crash, although a healthy node could have had the vote.

**Cost.** A change of the voters takes one more round trip, and a view of its own. A leaver that overlaps a silence waits for the eviction.

**Tests.** `LastCopy.R54AllOtherNodesLeaveWhileSomeAreSilent`, `LastCopy.R54LeaverKeepsItsReplicaWhileOnlySilentNodesStay`, and
`test_all_other_nodes_leave_while_two_are_silent`.
