# `check` passed an unsafe search whose round took over 5 s

- **Found by.** A model that tested [the early rollback of a round](sequential-never-commits-adds.md).
- **Symptom.** The root read a mark that its last descendant stored after 10 s. With an `add` in each task, `check` passed.
- **Cause.** Any round with a deferred update was rolled back after 5 s, although its tasks did not wait for that update.
- **Fix.** The pass must also have rolled back twice as many tasks as the sequential search has run. Tasks that wait for an `add` exceed every such count.
- **Not chosen.** Requiring a read of an accumulator would still truncate a search that reads one without waiting for it. A commit within the round would show values that no real rollback takes back.
- **Cost.** A round that waits must use up the count, which is therefore [kept per phase](check-waiting-round-uses-budget-of-all-rounds.md).
- **Test.** `RepeatedRound.IsCompleteIfItsAddingTasksAreSlow`
