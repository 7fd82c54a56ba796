# A list had the initial solution twice

Found by a model that tested 4558818.

- **Symptom.** `--best 3 --initial-solution result.json` listed the optimal tour with 286.5645461219509 and 286.56454612195097, and lacked the third best.
- **Cause.** `evaluate_witness` added the terms in another order than the tree, and a list merged only equal values.
- **Fix.** `BestSolutions` keeps the better of two equal witnesses whose values [differ only by rounding](../default-tolerance.md), before it applies its capacity. So does the shared list that prunes.
  Equal witnesses with distant values stay apart, since a witness need not identify its solution.
- **Cost.** One look-up for each distinct value within the tolerance, for each added floating-point solution.
- **Test.** `ResultLists.InitialSolutionWithAnotherRoundingIsListedOnce`.
