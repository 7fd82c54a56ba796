# `sequential` hid each `add` until the end of its round

- **Found by.** A model that wrote programs from the manual.
- **Symptom.** A search that stops once an accumulator has reached a count never ended.
- **Cause.** Only the start of a phase applied the deferred updates.
- **Fix.** A call of an object applies them first, if the last commit is 1 s old. The pass of `check` that rolls a whole round back cannot commit, and so [rolls back early](check-truncates-round-rollback.md).
- **Not chosen.** A commit at every call would merge a large operand for each lookup. One after each batch misses the 10 s with long tasks.
- **Cost.** One read of the clock for each call.
- **Test.** `GlobalRefs.SequentialReadIncludesTheAddOfAnEarlierTask`, `RepeatedRound.EndsIfItsTasksWaitToReadTheirAdds`
