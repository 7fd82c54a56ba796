# A search ran on after its proven bound had met the gap

Found by a model that tested 4558818.

- **Symptom.** `--gap 0.05` showed a gap of 0.0101 until its time limit. `lifeline-ising` with components of 300 and 30 spins showed 0.174 for `--gap 0.2`.
- **Cause.** The threshold was compared only with `get_bound`. The Ising solver gave each component an equal part of the gap, and none with an objective limit.
- **Fix.** With a gap, a bag whose proven bound misses the threshold is pruned whole. An exact search still does not prune by `get_proven_bound`. An Ising round may also use all that the earlier rounds and the
  root bounds of the later ones leave of the gap. That is computed from the energy at the round's start, and only if this meets the objective limit.
- **Cost.** One comparison for each batch. With a gap, Ising's set-up code computes the root bounds of the components.
- **Tests.** `Gaps.SearchStopsOnceTheProvenBoundMeetsTheGap`, `Ising.SearchOfComponentsStopsOnceTheirTotalBoundMeetsTheGap`.
