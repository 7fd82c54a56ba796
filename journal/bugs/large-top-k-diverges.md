# Reads made the replicas of a large TopK differ

**Found by** a model that tested 4558818.

**Symptom.** With a `Count` above 1,024 and ties, a crash of the primary lost 44 items that a client had read, and a kill of all nodes ended in
`replay_mismatch`.

**Cause.** Encoding selected and sorted in place, unstably, and only the primary executes the reads of tasks and monitors.

**Fix.** Selection and sorting are stable, so the kept items are those of the eager vector whenever they are read. No other type of the library writes
in its encoder, and `describe` works on a decoded copy. The simulator now compares the objects of all replicas when a job finishes.

**Cost.** An `add` of a pair to a TopK of 10,000 takes 9.5 ns for random items (before: 8.3 to 9.3), and 27 ns if every item is kept (16).
Integers in the standard order keep the old selection.

**Test.** `LargeTopKTest.KeepsTheEarliestOfEquivalentItemsWheneverItIsRead`, `ClientLogs.ReadsOfALargeTopKLeaveItsReplicasAndItsReplayEqual`.
