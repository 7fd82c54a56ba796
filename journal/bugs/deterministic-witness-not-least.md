# The deterministic witness of two solvers was not the least

Found by a model that tested 4558818.

- **Symptom.** `lifeline-knapsack --deterministic` gave [2,3] for [0,2], and `lifeline-ising` [1,1,1] for [1,1,-1].
- **Cause.** The dynamic program and the variable elimination keep one of several ties.
- **Rejected.** The complete tree of `--best 1` is exponential where these methods take milliseconds, limits Ising to 1,024 spins, and would change the states of saved jobs.
- **Fix, knapsack.** The report decides the items in ascending order. It asks the solver about an item only if the current optimum lacks it, its reduced cost allows it, and no equal item was rejected.
- **Fix, Ising.** If the spins can be eliminated in descending order, they get their values in ascending order, and each prefers -1. Otherwise each pass fixes 64 spins by penalties in the low half of a 128-bit energy, until
  no tie remains. A searched component other than the first starts with -1, as it does for a list.
- **Cost.** Only with `--deterministic`. The knapsack's further solves run on one thread. An irregular, degenerate Ising instance takes one elimination for each 64 spins, with tables of twice the size.
- **Tests.** `Knapsack.DeterministicWitnessIsTheLeastOptimum`, `Ising.DeterministicWitness*`.
