# Deferred merges can delay the final snapshot beyond the notice (open)

- **Found by.** A model that tested the deferral of merges during `make_search`.
- **Symptom.** Two joiners ran `make_search` for 40 to 120 s, with a `combine` of 10 to 60 ms. All nodes got their notice 2 s later. In 3 of 12 trials, they left without a final snapshot,
  against 0 of 10 at e21c171.
- **Cause.** By reading: the first merge or encoding after `make_search` merges all deferred deltas in `get_complete_accumulator`, and the snapshot waits for it.
- **Fix.** None was tried. The deltas could be merged in bounded steps, with the remainder encoded as a list.
- **Cost.** The work since the previous snapshot is lost.
- **Test.** `Program.EncodingAfterMakeSearchWaitsForFewDeferredMerges`, an expected failure, counts the calls of `combine` in that encoding.
