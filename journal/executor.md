# Taking the objects off the network thread

## The problem

One `Histogram` accumulator of 900,000 keys had stalled the network thread for 17 s, and 10^6 scalar accumulators on two nodes had got healthy nodes
evicted. That thread did four things whose cost grows with the state or with user code:

1. An `add` at the home decoded the whole accumulator, combined, and encoded it again, on each of three replicas.
2. Every replica of a task shard combined the deferred updates of each checkpoint in the same way, pair by pair, and divided them for the flush.
3. A capture copied one pointer for each page, and all deferred updates as one piece.
4. Several loops were bounded by a count of items, although one item can have 16 MiB.

All timings are from a shared machine with a load average of 30 to 55 on 32 cores.

## Measuring a pause

Wall time between polls is useless on a loaded host. The event loop samples its thread's CPU clock at the end of a poll, at most once a millisecond because that is a
system call, and keeps the largest difference. It does not see a wait for a lock. Page faults count, and they vary: one workload with values of 4 MB gave 31, 32 and 80 ms
in three runs. So the test's limit is 200 ms, a tenth of the lease, and the goal of 50 ms is checked by `benchmarks/objects/measure_state.py`.
With the executor replaced by the inline one, the test fails for the large accumulator, the many accumulators and the slow `combine`, with 260 to 400 ms. The two table workloads pass
then, since the budgets below bound them.

## The executor

| Question | Options | Choice |
|---|---|---|
| Library | `asio::thread_pool`; oneTBB; an `asio::io_context` with threads started on demand | The last. Asio is a dependency already. Its pool starts every thread at once, and a test with 32 nodes on one host would have a thousand idle ones. |
| Order | `asio::strand`; a queue of our own | Our own, on any `Executor`. The simulator must run the same code, and the owner needs the pending bytes and "has operation N finished". |
| Completions | Posted to the event loop; taken in the poll | Taken in the poll. They die with their owner, so none outlives a fenced node id. The thread is woken only for an operation that something waits for. |

## What a blocking operation pays

A switch to a pool thread and back costs tens of microseconds, against about 200 for an update. Two things hide it. A backup acknowledges an entry before it has applied it,
and the primary applies it while the backups' round trip is under way. And a batch of at most 4 KiB with built-in operations on small objects runs inline if the strand
is idle. Alternating with the previous build, twice each: a client's median latency was 191 and 198 µs before, 198 and 164 µs after; tasks on four nodes made 0.64 and 0.83 million operations
per second before, 0.95 and 0.96 after. The longest wait of "relocation under load" was 109 and 87 ms before, 107 and 86 ms after; it is 15 to 21 ms on an idle machine, which
was not available. The share of each of the two measures was not measured.

Early acknowledgements need two further rules. A backup with 4 MiB of pending operations withholds its replies, or its queue would have no bound. And a new primary may not have applied an
update that its predecessor acknowledged and that fails, so it keeps the phase from ending until it has (R47).

## Deferred updates

The flush writes to the outboxes, which are replicated state, so it must happen at one log index on every replica. Running the whole task machine on a strand would have made every steal
asynchronous. Instead a task shard keeps opaque batches. Its primary combines a prefix of at most 2 MiB on the executor, and commits the outcome as a command that replaces that prefix. The payloads
are replicated once more, but the backups no longer combine anything. If the shard is full before its flush is due and the batches combine to half the size, they stay, so that frequent
checkpoints do not cause frequent flushes. Up to 8 KiB nothing is combined, so a steal and a short round never wait for a thread.

One copy piece fewer shifted the random numbers of every scenario. Four then failed on one seed each, through assumptions about timing that had nothing to do with objects.

## An `add` that costs its own size

| Option | Problem |
|---|---|
| Append the operand, and combine on a read | An overflow would no longer fail the `add` that causes it. |
| Keep the value decoded | A `combine` that throws leaves it half changed, and its encoded size is unknown. |
| Both. Chosen. | About five times the memory of the encoding, for accumulators from 2 KiB on. |

After an exception the value is rebuilt from the last encoding and the operands since. Only the primary encodes for reads, so "check the size when encoding" would let replicas disagree on which `add`
exceeds 16 MiB. Each large accumulator therefore has a replicated budget of operand bytes, its size or the rest up to the limit, after which all replicas check. In the unit test, 20,000 additions of 100 bytes
serialize under 20 MB; the old way is 40 GB (calculated). Close to the limit the budget is small, and additions get slower.

## What was left after that

I expected the executor to be enough. A table of 2 million entries still paused for 60 to 66 ms: every blocked task gets a spare thread, each had 1,000 pending calls, and one poll
started or completed all of them. A poll now handles about 4,000 of each: 13 to 25 ms. A budget of 2 MiB for each poll also bounds requests, copies, saving and loading, and a pool thread copies a result above 256 KiB.

| Workload, through updates, a learner, a leave, a snapshot and a restore | Longest pause, one run |
|---|---|
| A histogram of 900,000 keys; ten of them; 9 million Zipf additions to one | 33; 35; 42 ms |
| 10^7 scalar accumulators, uniform; Zipf | 23; 14 ms |
| A table of 10^7 keys, uniform; Zipf | 30; 16 ms |
| 32 values of 16 MB | 53 ms, and 68 ms for 64 of them on four nodes |
| A `combine` of 3 s | 3 ms |

On two nodes, without the other stages, the histogram took 1.1 s against 3.2 s with release 0.1.0, and 10^6 accumulators 1.4 s against 3.0 s. Those runs of 0.1.0 had no eviction, so this
workload is milder than the one that showed the fault.

A single value of 16 MB is still copied two or three times by the network thread, into fresh pages. Records remain too: merging the cached bounds decodes a witness, and so can run a user's decoder.

## Bounds of the queues

| Queue | Bound |
|---|---|
| Calls of a thread, and so those in the gateway, the service and the router | 65,536 calls or 64 MiB |
| Batches in transit, their replies, and the replies that a session keeps | 4 for each sender and shard |
| Requests that wait at a home | 256 MiB; the sender repeats the others |
| A strand | 16 MiB on a primary, 4 MiB and one window on a backup |
| Commit callbacks; replies that wait for the restart marker | 16,384; 4,096 |
| Deferred updates of a task shard; its outboxes | The workers pause at 4 MiB; no flush from 8 MiB |
| Those behind a checkpoint that is being staged | The workers pause after one checkpoint interval |

I had missed the last row. Large updates are now staged, and staging waits for the backups, so with a paused backup they never reached the shard whose size pauses the workers. An existing test found 14 MB/s of growth.
Another found that a node which died of 1 MB table values blamed its tasks: the replies that sessions keep were in no estimate, and were as large as the objects. They are counted now.
