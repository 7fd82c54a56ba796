# A printed optimum could refute the root's bound

Found by a model that read the manual of 4558818.

- **Symptom.** With a bound of 10 for the values 8 and 5, the job found 8, pruned the rest, and printed it as the optimum.
- **Cause.** Only `check` compared solutions with bounds.
- **Fix.** The report fails the job if its best solution is beyond the root's bound, by the margin of `check`. A wrong bound that no found solution refutes remains undetectable without the full search.
- **Cost.** One comparison for each job.
- **Test.** `RootBound.SolutionThatRefutesItFailsTheSearch`.
