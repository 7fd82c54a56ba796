# A repeated earlier round saw a client's later `add`

**Found by** a model, in the last check of the promises. An earlier model had suspected it by reading.

**Symptom.** The latest snapshot was from round 0. `status` showed that round 1 ran, and a client updated a record with a solution of that round. After a kill of all nodes, round 0 ran again, pruned by that value, and reported 3 for its optimum of 100.

**Cause.** Only updates that depend on the object's value waited for a snapshot of the current round. An `add` and a record's `update` commute with other updates, but not with the reads of earlier rounds.

**Fix.** Every update of a client waits for that snapshot.

**Cost.** A client that only adds now causes one snapshot in each round, and its first reply in that round waits for it. With rounds of 20 ms, a client that adds one call at a time made 125 calls in 6 s instead of 5,376 (one run each, on a loaded host). Writes already had that cost.

**Test.** `ShardLogTest.UpdatesAwaitASnapshotOfTheRoundAndReadsDoNot`. It replaces a test that required the earlier behavior.

**Open.** A call that has no reply when the job restarts continues in the next run, as does any later call. The repeated round can see it. No wait prevents that, because the client does not name a round.
The [manual](../../docs/global-references.md#external-clients) gives two safe forms.
`test_update_of_a_client_reaches_no_earlier_round` is a strict expected failure. It restarts the job on a node without workers, so that the client's write precedes the repeated task.
