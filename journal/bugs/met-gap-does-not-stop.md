# A search ran on after its proven bound had met the gap (open for Ising components)

Found by a model that tested 4558818.

- **Symptom.** `--gap 0.05` showed a gap of 0.0101 until its time limit. `lifeline-ising` with components of 300 and 30 spins showed 0.174 for `--gap 0.2`.
- **Cause.** The threshold was compared only with `get_bound`. The Ising solver gives each component an equal part of the gap.
- **Fix.** With a gap, a bag whose proven bound misses the threshold is pruned whole. An exact search still does not prune by `get_proven_bound`.
- **Open.** The Ising rounds. A round could use what the root bounds of the later components leave of the gap, but all rounds share the skeleton's options, and the stored states have no field for it. This was not built.
- **Cost.** One comparison for each batch.
- **Tests.** `Gaps.SearchStopsOnceTheProvenBoundMeetsTheGap`; `Ising.SearchOfComponentsStopsOnceTheirTotalBoundMeetsTheGap` is an expected failure.
