# A witness above 16 MiB failed a branch-and-bound search

Found by a model that tested e13a3b1.

- **Symptom.** `lifeline-knapsack` exited 1 with `too_large` if its solution packed more than 2^22 items, although it accepts 10^7.
- **Cause.** `BranchAndBound` proposed every improvement to the object `incumbent`, which holds at most 16 MiB.
- **Fix.** A solution that does not fit is not proposed. It still enters the result, and its value stays with the bag, so the search is exact.
- **Rejected.** A bit set as the solver's witness would change its result, and help no other program. The value cannot be shared without its witness,
  since a crash could then leave a bound with no solution (R11).
- **Cost.** Each improvement is encoded once more. A larger solution prunes, or stops a search with `--target`, only in the bag that found it and in
  those that are later split from it or merged with it. `status` does not show its value.
- **Test.** `test_knapsack_packs_more_than_4194304_items`.
