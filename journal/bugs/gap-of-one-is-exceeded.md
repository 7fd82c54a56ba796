# `--gap 1` finished with a gap of 2

Found by a model that tested 4558818.

- **Cause.** The threshold comes from a bisection over the gap, which rises to 2 for a bound of the opposite sign and returns to 1 for a distant one.
- **Fix.** No bound of the opposite sign is within a relative gap.
- **Cost.** None.
- **Test.** `Gaps.GapOfOneHoldsForABoundOfTheOppositeSign`.
