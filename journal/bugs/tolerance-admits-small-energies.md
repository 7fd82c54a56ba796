# The default tolerance listed all states of an objective in joules

Known from the manual of 4558818.

- **Symptom.** `--window 0` listed 1,000 ground states for 6, and `--objective-limit` accepted any solution.
- **Cause.** The tolerance was at least 10^-12.
- **Fix and cost.** See [the design](../default-tolerance.md).
- **Tests.** `ResultLists.WindowAndLimitDoNotDependOnTheUnit`, `ResultLists.WindowKeepsTheResiduesOfACancellation`.
