# A busy founder kept the only copy of a table

**Found by** a model tester on one host.

**Symptom.** A table search began on one node, and 24 joined. The job tolerated no crash for over 20 s, and the first node's announced leave restarted it. Five nodes whose table 24 joiners read lost a shard in the same way.

**Causes.**

1. The founder ran all 130 copies at once, and queued a piece of each: 26 MB, behind a window of 128 KiB to 1 MiB. It had to send the table two or three times before the first copy ended.
2. Requests yielded only to the copies of shards of 1 MiB without a staying replica, so the table grew as fast as it was copied.
3. Each poll of a home tried all waiting requests again. With thousands of them, that took 58% of the founder's CPU time, and 77% of a new primary's that could not serve yet.
4. Flow control took the delay of the busy thread for a queue on the link ([packet budget](../packet-budget.md)).

**Fix.** A node starts about eight copies at a time, first copies first (R52). While it sends the copy of a shard with fewer than two staying replicas, object requests get 0.4 MB/s and an eighth of the copied bytes (R53).
A poll tries one request of a task for each blocked shard. [The order of copies](../handover-order.md#many-small-shards-on-one-node) has the measurements.

**Cost.** Tasks update objects more slowly until every shard has two staying replicas, also after a restart.

**Tests.** `HandoverOrder.R52FounderSendsEachSmallShardOnceBeforeAnyTwice`, `test_founder_of_a_growing_table_leaves_within_its_notice` and `test_replicas_of_a_table_that_tasks_read_leave_within_their_notice`.
