# A deferred client request blocks the tasks of its shard

- **Found by.** A model that tested the [fix of a livelock](task-trials-starve-clients.md).
- **Symptom.** On one node, a client pipelined updates of 3 s to five objects of 15 MB. Another updated a small object on another shard, and waited 12 to 22 s for a reply.
  The tasks' reads of that object repeatedly waited 3 to 6.8 s. Without the second client, none waited 0.2 s.
- **Cause.** Commit 8f4a60a caused it: without its rule, the read of the test below does not wait. If R141 defers a client's request whose trial has started, `HomeService::try_request` blocks
  the later requests for its shard until the reservations of the other shards end.
- **Attempts.** No fix was tried. 8f4a60a is kept, because the livelock was worse: the client got no reply, and in some runs no task completed.
- **Test.** `ClientJournals.DeferredClientRequestDelaysNoTask`, an expected failure. Its control is `SlowUpdatesOfOtherShardsDelayNoTask`.

**Later.** [Output commit](../output-commit.md) deleted the client journals, and R141 and this test with them. The control remains.
