# Deferred merges delayed the final snapshot beyond the notice

- **Found by.** A model that tested the deferral of merges during `make_search`.
- **Symptom.** Two joiners ran `make_search` for 40 to 120 s, with a `combine` of 10 to 60 ms. All nodes got their notice 2 s later. In 3 of 12 trials, they left without a final snapshot,
  against 0 of 10 at e21c171.
- **Cause.** By reading: the first merge or encoding after `make_search` merged all deferred deltas, and the snapshot waited for it.
- **Fix.** R169. Each merge or encoding works on the backlog for 100 ms, and shortens it by at least two deltas. An encoding is the list of the merged part and the remainder.
- **Not chosen.** A fixed number of deltas for each step would leave a large list in the snapshot even if `combine` is fast.
- **Cost.** With a slow `combine`, the snapshots just after `make_search` are larger. A node that loads such a list after its own `make_search` merges it in one step.
- **Test.** `Program.EncodingAfterMakeSearchWaitsForFewDeferredMerges`. As an expected failure it allowed 500 calls of an instant `combine`. It now allows 20 calls of 10 ms, and checks the result.
