# Pipelined updates copied all large objects into the journals

- **Found by.** A model that tested the [larger journals](large-journal-is-dropped.md).
- **Symptom.** One small update of each of 300 objects of 1 MiB ended all three nodes with `std::bad_alloc`.
- **Cause.** The limit counted only executed requests, and all were admitted before the first had finished.
- **Fix.** R141, which lowers the peak of live memory from 660 to about 500 MiB. The heap also kept the freed states, so under a `ulimit -d` or `ulimit -v` of at most 2 GiB, blocks of 512 KiB are mapped. One batch can still copy its whole shard, as its trial (R83) does.
- **Cost.** If the shards exceed the journals' limit, a node executes the clients' requests on two of them at a time. Under those limits, each large allocation has [page faults](data-limit-slows-allocating-tasks.md).
- **Test.** `R141PipelinedUpdatesOfLargeObjectsStopNearTheJournalLimit`, `LargeBlocksAreMappedUnderADataLimit`.
