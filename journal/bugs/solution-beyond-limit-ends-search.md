# A solution beyond `--objective-limit` ended a search with a target or a gap

- **Found by** reading, after [the default tolerance](../default-tolerance.md) began to depend on the unit.
- **Symptom.** With energies in joules, the job reported that no solution meets the limit, although one did.
- **Cause.** The search prunes by the widest tolerance, and the report filters by the one for the values' scale. A solution between the two met the target or the gap, which stopped the search, and the report then dropped it.
- **Fix.** Only a solution that meets the limit under the least possible tolerance stops the search or prunes by a gap. Any other is an ordinary incumbent.
- **Cost.** One comparison for each new incumbent. A search whose solutions all lie between the two tolerances runs to its optimum.
- **Test.** `ResultLists.SolutionBeyondTheLimitMeetsNoTargetOrGap`.
