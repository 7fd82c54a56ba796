# `check` rejected a branch-and-bound with optional keys

- **Found by.** A model that tested e13a3b1.
- **Symptom.** "A repeated task has called `spawn_if_better` with another key", for 6 of 10 instances of a pure search.
- **Cause.** A skeleton's incumbent survives the rollback. The repeated batch then prunes more, and reaches states that the first has not.
- **Fix.** The spawns of a batch that has improved such a bound are not compared.
- **Cost.** Those few batches were checked only by the final result, until [a further fix](check-skips-spawns-of-improving-batch.md).
- **Test.** `test_rollback_check_accepts_branch_and_bound_with_optional_keys`. It fails at 5e731dd.
