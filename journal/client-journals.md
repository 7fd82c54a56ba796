# Client journals

[Output commit](output-commit.md) has replaced this design.

Announced leaves lost acknowledged updates whenever the state did not fit the notice, on the links or on the storage. Models found both with
real processes: 2,768 of 2,784 increments were lost on links of 1.5 MB/s. Tasks can run again and clients' operations cannot, but those are small.

## Options

| Option | Verdict |
|---|---|
| Sync each update before its reply | Not built. It adds a sync to every operation, and makes clients depend on every primary's mount. |
| Save the objects that clients have touched first | Not built. Their states include effects of tasks, which the next run would apply again. |
| Journal the clients' operations in memory, write them on the way out, and replay them over the snapshot | Chosen |

A step holds the hash of the state that a client saw, and the state that it left. `add` keeps its operands. The primary tags each request with the latest started snapshot,
and its capture entry precedes all requests with that tag, so a replay applies each operation once.

## The first version was unsound

It was merged without a build. A review and three testers, all models, found these within an hour.

| Defect | Cause | Now |
|---|---|---|
| A missing record, or a failed write, revived an outdated journal: silent loss | A journal counted as complete unless a later record outdated it. | Only the view that ends the run proves a journal (R89). |
| One failing mount, or slow syncs with churn, blocked clients without end | Each primary synced that record before its first reply in a new replica set. | No record is on the reply path. |
| Repeated set-up code or tasks overwrote a replayed update, and a replayed `add` suppressed a `create`: silent loss, wrong result | The hash misses an update without an effect, and a `write` or `add` had no hash. | R91 |
| 1.9 million reads took a node from 17 MB to 377 MB | The limit was 32,768 steps and 20 MiB for each of 64 replicas. | 512 KiB, and reads are dropped first. |
| The kill at the end of the notice preceded the write, in 6 of 9 runs | A leaver gave up at 100%. | R90 |
| Each new node founded another run that failed in the same replay | The run ended as suspended. | It ends as blocked. |
| A second Ctrl-C took 5 s | It waited for the write. | It writes no record. |
| The files of earlier runs were never deleted | | Two later snapshots delete them. |

Another tester, also a model, then found four more in the repaired version.

| Defect | Cause | Now |
|---|---|---|
| After a fallback to an older snapshot, repeated set-up code overwrote a replayed update: silent loss | Nothing checked from which snapshot the journals' run had started. | Each record names it, and any other start blocks. |
| After a `lifeline restart`, a missing `replay` file lost the restored updates silently | The waiver had lifted the earlier markers, and nothing recorded the file. | Each record says whether its run had a replay. |
| Repeated set-up code read a client's later write, and reset it or ended the job | R91 covered only its successful updates. | It covers every step but `add`, with any outcome. |
| One `add` took 18.5 s with a `combine` of 20 ms | The journal summed 911 operands at once. | It sums about 30 of a user's type. |

Two repairs were built and withdrawn.

- A leaver with the only journal of a shard exited at 95% of its notice, so that its last record preceded the kill and the job resumed by itself. But some handovers complete in the last 5%:
  `R53WritesDoNotStarveTheFirstCopies` failed. Its record of 90% proves nothing, so a kill at the end of the notice needs `lifeline restart`, which loses nothing.
- A replay created the objects of the first `set_up` by itself, so that the usual counter needed no `lifeline restart`. But a client that has seen such an object knows that the
  earlier steps have run, and their repeated reads would see its later updates. Only `lifeline restart` restores those objects.

A task's `update_min` or `update_max` conflicts for the rest of the run, not only until the next snapshot: a snapshot can hold the update without the task's completion.

## The automatic replay was withdrawn

A third model then found that a [repeated task overwrites a replayed write](bugs/repeated-task-overwrites-replayed-write.md), again silently. Each round of
testing had found another way in which repeated work sees a client's later update, and a silent loss is worse than the wait that it replaced. So journals
lift no marker, and only `lifeline restart` replays them. The simulator still checks that a replay with a proof is complete.

Not tried: an automatic replay if no task or set-up code has used any object of the bucket since the snapshot. It needs a record of the tasks' reads.

## What remains

- An update whose result depends on unsaved set-up code or a later round [is skipped](bugs/replay-skips-update-after-task.md).
- With `ulimit -d` at 256 MiB, the 1.9 million reads still ended one of three nodes with `std::bad_alloc` in one of two runs, and no update was lost. They now take a node from 17 MB to 57 MB, but the
  stacks of the executor's threads count toward that limit: without it, the data segment reaches 370 MB even for a monitor. That is [fixed](bugs/data-limit.md).
- A repeated task may read a value that a client stored after the task's first execution, even in a later round. Reads of tasks are not log entries, and tracking them would block every job that a client steers.

## Cost

[Up to 32 MiB](bugs/large-journal-is-dropped.md) for a node's primaries. A client's read is a log entry with its operations instead of a barrier, and each replica executes it.

## Tests

`ClientJournalTest`, the scenarios `ClientJournals`, and `tests/cluster/outages/test_client_journals.py`.
