# Output commit

After a kill of all nodes, `lifeline restart` lost 100 of 100 acknowledged values, and a short partition with two crashes lost 15 to 85 of 600. The
[client journals](client-journals.md) were in memory, and [no order of their replay](deferred-journal-replay.md) is right for every program. So a reply now waits until nothing can take it back.
[Client log files](client-log-files.md) covers the storage.

## Options

The verdicts are from an exhaustive model with two shards, three calls and two restarts.

| Option | Verdict |
|---|---|
| A snapshot before each reply, and no log | Correct. By estimate, a sequential client gets 1 or 2 operations per second on 2,000 nodes. |
| Log every entry of the object shards | Wrong without the task shards: repeated tasks add twice. |
| Log only the requests that depend on no unsaved task | Wrong: the session gets a gap, which loses the next batch. |
| A read of a record logs its value, and does not wait | Wrong: the task's earlier table entry vanishes. |
| A read of an accumulator returns the saved value | Wrong even without a crash: it lacks the adds of an ended round. |
| Log all requests, and hold a reply for the snapshot with the job's latest change of its object | Chosen |

## Decisions

| Question | Choice | Instead of |
|---|---|---|
| A change of the primary | It writes the unsynced records again. | Raising the barrier is correct too, but stalls the clients for a snapshot at each move. |
| The memory of stamps | At most 65,536 buckets for each shard, and one for each table. No stamp precedes the first capture. | Exact stamps need pruning, and so an entry in each shard after each snapshot. With 1,000 changed objects in a shard, 1.5% of the others wait needlessly. |
| A repeated request | Is not logged. It waits for the shard's records so far, and for the snapshot that its session requires. | A second record, whose requirement would have to be computed without its results. |
| A batch from an earlier run | Gets its replayed results, or is refused. | Executing it. Its shard index or home index may belong to another shard by now; the model chose homes at execution, and missed that. |
| A session after an accepted loss | The shard sees the gap, and ids contain 23 bits of the run's id. | A flag from the founder, which a restored backup would lack. |
| `read_uncommitted` of a client | Is durable, like `read`. | A monitor's read, which would need a second order among one client's calls. |

## What failed

- At first a saved snapshot released the replies that it covers, even without their records. A fallback to the previous snapshot could then not notice the loss, since only records state what replies have required.
- Snapshots for waiting clients paused for as long as the previous one had lasted. Under a simulated partial partition one waited 7.8 s for evictions, and the clients then waited another 7.8 s. The shorter of the last two durations avoided that, but any variation then raised the snapshots' share of the time above one half. The pause is now the last duration, and at most 1.5 times the one before.
- A client that saw a new run end, while it was still asking for its old results, indexed beyond its streams. The first sweep with `--kills` crashed on it.
- The new timing exposed a race that 7f20d8b has in 3 of 40 seeds of one scenario: a late leaver became the only voter, behind a broken link (R154).

## Measurements

`measure_objects.py --only throughput latency`, three nodes, alternating. The host's 32 cores had a load of 24 to 35 from builds, which also used the disk, so these figures are rough.

| | 7f20d8b | With the log |
|---|---|---|
| Pipelined operations per second | 592,000; 751,000; 555,000 | 547,000; 802,000; 528,000 |
| Median latency of a single one, ms | 0.36; 0.32; 0.29 | 0.90; 0.92; 0.83 |

Each of 14 deliberate defects, such as a missing stamp, barrier or rewrite, failed a scenario of `client_log_test.cpp` in all three seeds.

## Costs

- The first reply of a run, of a split's new half and of a new home waits for a snapshot of the whole job.
- A client's batches to one shard complete in order, so one that waits for a snapshot delays that client's later ones.
- Beside a `--seed` member nothing was logged at first, although journals of up to 512 KiB used to survive an announced leave there. [Writers](storage-writers.md) removed that cost.
