# A joiner's slow `make_search` blocked the final snapshot

- **Found by.** A model that tested [the deferral of merges](combine-before-make-search.md).
- **Symptom.** With a `make_search` of 22 s and a result of 1.6 MB, all nodes left 5 s after a join, and no work was saved.
- **Cause.** Beyond 1 MiB, a merge waited for `make_search`, and the encoding for the snapshot queued behind it. The wait bounded no backup's memory, since its deltas queued too.
- **Fix.** A merge never waits. Beyond 1 MiB it starts `make_search` on one pool thread, since the node may have no worker. A result that consists of the library's types and numbers
  runs no user code, and is not deferred.
- **Open.** The list of any other result grows until `make_search` ends. Combining it earlier can give a wrong result, which is worse, and refusing deltas blocks the final snapshot again.
- **Test.** `Program.EncodesALargeResultDuringMakeSearchAndCombinesItAfterwards` replaces the test that required the wait. `Program.CombinesABuiltinResultBeforeMakeSearch`.
  `Program.UncombinedResultsHaveABoundedSize` is an expected failure.
