# A crash doubled the tolerance of a search

**Found by.** A model that tested e13a3b1.

**Symptom.** A search that pruned within 10 of the cached bound finished 17 to 19 away from the optimum after one crash. Two
models found it independently.

**Cause.** Other workers pruned by the neighbor of a provisional value, and committed. That was safe only if the repeated task
found the value again. With a tolerance, a worse solution can prune it. So the claim "any tolerance is exact" in
[repeated-tasks.md](../repeated-tasks.md) held only for tolerances below the distance of two solutions.

**Fix.** R27 now gives other workers only committed values as bounds. Every pruning then rests on a solution that is in the
result, or on the same worker's earlier progress. `get_cached_record` first kept the provisional value, so pruning by it had the same bug. It now follows
the bound, and `get_provisional_record` serves tasks that copy the solution into their result. The scenarios of R11, R27, R28, R38 and R39 had observed the spreading through the bound; they now observe it
through the record.

**Not chosen.** Freezing the bound after a rollback: the first execution may have seen an older bound than the committed one, so
only no bound at all is safe. Failing such a round would turn a tolerated crash into a failed job.

**Cost.** A value helps other workers only after its task has returned and committed. The prototype in repeated-tasks.md measured
that as 12,894 tasks for 7,426 with a proposing task of 3 s. The skeletons are not affected.

**Test.** `test_result_of_a_search_with_a_gap_stays_within_it_after_a_crash`, `R27OthersPruneByAValueOnlyOnceItsProposerCommits`
