# An answer from before the notice confirmed a new voter

Found by a model that tested e13a3b1.

**Symptom.** A non-voter of nine nodes fell silent, and the seven voters got their notice 50 ms later. The silent node became the only voter, although a healthy
node stayed, and all leavers exited 1.

**Cause.** A node counted as responsive until a ping had been unanswered for a heartbeat, which can be over a second after its last answer.

**Fix and cost.** Only the answer to a ping that was sent after the choice of the voters counts; see [R54](votes-move-to-silent-node.md).

**Test.** `LastCopy.R2NodeThatHasJustFallenSilentGetsNoVote`.
