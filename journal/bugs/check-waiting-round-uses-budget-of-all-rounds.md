# `check` did not end if a round of slow tasks waited for an `add` beside a large round

- **Found by.** A model that tested [the budget of a rolled-back round](check-truncates-round-rollback.md).
- **Symptom.** Round 0 ran tasks of 1 ms until it read 100 from an accumulator, and round 1 had 33 million short tasks. By calculation, `check` needed 19 hours.
- **Cause.** The waiting round had to run twice the task count of all rounds.
- **Fix.** The budget counts per phase. Its reference is the pass that repeats single tasks, which commits their updates, and writes its counts when it ends.
- **Not chosen.** Counts from the sequential search would need a new field in its outcome and its result document.
- **Cost.** A waiting round runs until that pass ends. If that pass crashes, each phase has the count of all rounds as its reference.
- **Test.** `RepeatedRound.HasASeparateBudgetForEachPhase`
