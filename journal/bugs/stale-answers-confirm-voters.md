# Answers from before a pause confirmed crashed voters

**Found by.** The simulator, in seed 92008593 with `--overlaps` at e21c171.

**Symptom.** Five nodes got their notice. Two crashed, and the others were paused for 5 s. The coordinator then shrank the voters to three, of which two were the crashed
nodes. The run lost its quorum without a final snapshot, and with it the updates since the previous one.

**Cause.** R54 accepted any answer since the choice of the voters, also one from before the pause.

**Fix.** R122: `confirm_node` requires a ping after the node's own latest stall. That covers voters, remaining replicas and the early exit of a leaver.

**Cost.** One more round trip after a stall.

**Test.** `LastCopy.R122AnswersFromBeforeAPauseOfTheCoordinatorConfirmNoVoter`
