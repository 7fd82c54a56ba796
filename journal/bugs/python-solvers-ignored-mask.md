# The solvers ignored the mask of an array

**Found by** a model that tested 4558818.

**Symptom.** `Clique` gave 4 for 2, and `Ising` -52 for -6.

**Cause.** `numpy.asarray` drops the mask.

**Fix.** A masked entry counts as 0.

**Cost.** None.

**Test.** `test_solvers_omit_masked_entries`.
