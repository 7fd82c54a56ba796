# Trials of clients and tasks replaced each other in a livelock

- **Found by.** A model that tested [R141](journal-copies-exhaust-memory.md).
- **Symptom.** Tasks and one client updated 8 objects of 15 MB on one node. In 3 of 4 runs the client got no reply, and in two no task completed.
- **Cause.** The reservation also deferred a request whose own trial (R83) had started. A task's later request replaced that trial, and the repeated trials exceeded the limit again.
- **Fix.** A deferred request keeps its trial: the later requests for its shard wait. The reservations end without them, and the oldest request then executes.
- **Cost.** A task's request can wait for the clients' requests on other shards.
- **Test.** `R141TrialsOfTasksStarveNoClient`.
