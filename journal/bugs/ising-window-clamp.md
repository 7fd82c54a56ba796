# A wide Ising window omitted states

**Found by.** A model that tested e13a3b1.

**Symptom.** With couplings of full double precision, `--window 10` listed 24 of 32 states, and said that the list was whole.

**Cause.** The window was clamped to the greatest energy, but it is a difference of two energies. The scaling clamped its
significand likewise.

**Fix.** Both limits are doubled. `Ising.RoundsOptionValuesDown` had asserted the old limit, and asserts the new one.

**Cost.** None.

**Test.** `Ising.ListsEveryStateOfAWindowThatSpansAllEnergies`
