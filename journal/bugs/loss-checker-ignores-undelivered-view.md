# The loss checker relied on a view that no survivor had

**Found by.** A model, with `random --overlaps --seed 1276` at a805bf1.

**Symptom.** `avoidable loss`: the only voter of two nodes passed its vote on, was cut off before that view arrived, and crashed 2.3 s into its notice. The other node exited with `quorum_lost`.

**Cause.** The checker judged the crash by the decided view, which only the crashed node had. The survivor had lost its only voter, and cannot know what that has decided.
Two nodes tolerate no crash of their voter, and the job resumed exactly from its snapshot, so the runtime kept its promises.

**Fix.** The checker also judges a crash by the survivors' latest view, provided that no process ever gets a later one. It is weaker by that case. Another model has [reviewed this](../replaced-tests.md#sixth-review).

**Test.** `LastCopy.LossCheckerExcusesTheCrashOfTheOnlyVoterUntilItsSuccessorHasTheView`. It also requires a failure if the view arrives after the crash.
