# A keyed `Decision` ran on after its solution

**Found by.** A model that tested e13a3b1.

**Symptom.** With an `is_solution` of 5 ms, the job still ran 60 s after the first solution.

**Cause.** A stop only ended the making of children. With keys the whole frontier is pending, and each state of it was still
tested.

**Fix.** In a keyed space, a visit first adopts the incumbent, and does nothing once the search has stopped. The frontier is still
drained, but without user code.

**Cost.** One load of the cached bound for each keyed state.

**Test.** `UserState.DecisionTestsNoKeyedStateAfterItsFirstSolution`
