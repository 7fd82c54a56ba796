# One paused node made announced leaves lose their shards

**Found by.** A model that tested 5e731dd.

**Symptom.** Four of six nodes left with 96 MiB on links of 100 Mbit/s. One of the other two was paused from 0.3 s to 11 s. The leavers missed their notice, and their shards were lost.

**Cause.** The votes passed to the staying nodes in the first milliseconds, and two nodes have one voter. Each further copy and each promotion needs a view, so the handover depended on that node.

**Fix.** While a shard has no staying replica, the voters do not shrink to a set that tolerates fewer silent nodes, up to two (R99). The leavers pass on their votes after three quarters of
their notice at the latest, since a shard may also wait for a node whose notice ends later.

**Second step.** With one staying node, the votes alone did not help. The leavers evicted it, but had already dropped the shards that it held, and could save no final snapshot. In that case they now
keep their replicas too.

**Wrong guess.** The first scenario passed without the fix. Copies below 1 MiB all start at once, and the resumed voter promoted them from its queue. The tests need shards above that size.

**Limit.** Once the handover is complete, the job depends on the staying nodes alone.

**Cost.** A leaver with a vote stays until every shard has a staying replica, also if its own shards have one earlier.

**Test.** `LastCopy.R99StayingVoterFallsSilentDuringTheFirstCopies`, `LastCopy.R99LeaversPassOnTheirVotesBeforeTheirNoticeEnds`, `test_staying_voter_falls_silent_while_most_nodes_leave`

**Follow-up.** On links that copies fill, the last quarter of the notice did not suffice for the change of the voters. `R53WritesDoNotStarveTheFirstCopies` failed after an unrelated change of
message sizes: the view came 1.5 s after its time, and three leavers did not learn of it. While 4 MiB or more are being copied, the votes now move at half of the notice.
