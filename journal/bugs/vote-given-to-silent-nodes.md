# A leave left a majority of silent voters

Found by a model that tested e13a3b1.

**Symptom.** Two of five nodes failed silently, and a third got its notice before their eviction. The three remaining voters
included both failed nodes. The leaver exited 1, and the job stalled for 62 s and restarted.

**Cause.** The voters were cut to an odd number by rank, and nothing checked that the old ones among them still answered.

**Fix and cost.** R54; see [the votes that moved to a silent node](votes-move-to-silent-node.md).

**Test.** `LastCopy.R54LeaveShrinksTheVotersWhileTwoAreSilent`.
