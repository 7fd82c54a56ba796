# An upgraded Ising job with `--deterministic` printed a witness of neither release

**Found by** a model that resumed jobs of 0.4.0.

**Symptom.** The optimum was right. The first spins of five components were `+ + - - +`, against `+ + + + +` in 0.4.0 and `+ - - - -` now. So the witness depended on the time of the suspension.

**Cause.** The first spin of each later component is now -1, which gives the least witness. The saved round had the components of 0.4.0, and only the remaining ones got the new value.

**Fix.** A round takes that value from its base solution. A new job is unchanged, and a job of 0.4.0 keeps the choice of that release. Flipping the old components in `report` was rejected:
of several ground states that start with 1, the flipped least is the greatest that starts with -1.

**Cost.** The witness of such a job is not the least, as in 0.4.0.

**Test.** `Ising.DeterministicRoundOfRelease4KeepsTheFirstValueOfItsComponent`.
