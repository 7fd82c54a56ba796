# Large tasks, keys, solutions and errors evicted one healthy node after another

**Found by** a model that tested 4558818.

**Symptom.** Each of these stalled a network thread for longer than a lease. The eviction rolled the task back, and the next node repeated it, so the job never ended:

- eight tasks of 56% of the size limit;
- `spawn_unique` with a task above the limit, or with keys of 300 MB;
- one task that emitted 1.1 GB of solutions, or 32 workers with 45 MB each;
- an exception text of 200 MB.

**Cause.** The network thread copied each value into a log entry, an outbox payload, a relayed message and a capture, at about 0.4 GB/s into fresh memory. The size limit covered
only published chunks, and assumed one of them for each poll.

**Fix.** [All of those hold a large value by reference](../large-values-by-reference.md), and the limit is gone. A poll serves thieves up to 8 MiB. An error keeps both ends of a long text.

**Cost.** A partition keeps the task of a key of 4 MiB or more until the round ends. A log entry or outbox item takes 24 more bytes of memory.

**Test.** `LargeValues` and `LargeKeyRecord` compare the addresses of the buffers at each stage. `LargeTasks` runs such tasks through snapshots and faults in the simulator, and
`test_large_data.py` on real processes, with the original sizes as heavy tests.
