# Requests to objects

| Question | Options | Choice |
|---|---|---|
| Unit of exactly-once | A request id per operation; a sequence number per batch | Per batch. The shard stores one reply per batch, four at most per session, and a client's pipelined operations keep their order for free. |
| Opening a session | The sender picks an id; the shard's log assigns it | The log. With a sender's id, a delayed first request reopens an expired session and applies twice. The price is one more exchange per sender and shard. |
| Reads | Through the log; at the primary, behind a barrier | A barrier for tasks and monitors. Other clients' reads go through the log, because a repeated read could otherwise see that client's later write. |
| Set-up code | Record the updates; record every call | Every call. `v = read(x); write(x, v + 1)` must read the same `v` when it runs again. |
| Chosen home | Forward from the name's shard; tell the sender | Tell the sender, which caches it. Its later calls wait for one marker call, so that they overtake none. |
| Constants | By name, invalidated per round; by content hash | By content, so no copy is ever stale, not even across runs. |

## Throughput of one home

The first version reached 0.52 to 0.58 million operations/s. The client's thread was saturated, and the home used about a
third as much CPU. Three changes, with each one's share of all samples before it:

| Change | Share |
|---|---|
| A flat hash map for the cached homes, in place of `std::unordered_map` | 9.8% |
| No scan of all streams per call to learn whether the client was idle | 7.2% |
| Prefetching a batch's slots on each replica (the share is that of the lookup) | 12.8% |

Alternating runs of the old and the new version, with all three together, at a load average of 90 on 32 cores: 768, 571 and
543 thousand/s against 1,076, 739 and 721. The client still allocates one `Call` per operation.

## Latency

The median is 83 to 202 µs, while two raw round trips took 44 to 57 µs. An operation wakes four processes in turn and makes two
sends at the primary, and no idle core was available for these runs, so the goal is neither met nor refuted for an idle machine. The
C++ client runs the event loop on the waiting thread, which spares two thread switches; a task pays them.

## The checker

A general search for a linearization is exponential in the hundreds of concurrent operations on a hot key. The workload uses
only operations that never lower a value and that return the previous one, so sorting gives the order. It checks 1.09
million operations in 0.35 to 0.5 s, and a property test compares it with an exhaustive search. `write` and `update_min` are
outside this model. A quarter of the objects use them with distinct operands, so each value has one producer and the values form
chains, each from one write. The check orders the chains in O(n log n) time. It agrees with an exhaustive search, and a
simulator test that turns writes into reads makes it fail.

## Reads in one round trip

On four eight-core machines with a round trip of 2 ms, workers waited 15.9% of their time for reads. Without a clock, a read must
hear from every replica, since any one of them may continue alone.

| Option | Messages | One-way delays | Decision |
|---|---|---|---|
| Barrier at the primary | 6, measured as 8 to 9.5 segments | 4 | Kept for clients, retries, and shards with a learner |
| Chain through the backups to the reader | 4; about 6.8 segments, calculated | 4 | Not built: no shorter wait |
| The reader asks all replicas at once | 6 | 2 | Chosen. It saves no packet, and the reader also connects to the backups. |
| `TCP_QUICKACK` off at each tick | | | About 4% fewer segments, in disturbed runs. Not kept. |

On loopback, a task's read fell from 249, 276 and 295 µs to 140, 127 and 141, in runs that were not alternated.

## Polling before sleeping

A wake-up of an idle vCPU costs about 50 µs here. A caller now polls for up to 500 µs, and backs off when that fails. Medians in µs
of three alternating runs, with two raw round trips at 207 and reads still behind the barrier:

| Caller | Before | After |
|---|---|---|
| Client | 283, 266, 273 | 204, 223, 238 |
| Task, `claim` | 376, 380, 387 | 265, 302, 280 |
| Task, `find` | 358, 349, 388 | 249, 276, 295 |

## Moving 1 GiB

Both network threads are saturated. AES-GCM takes 21% to 23% of each, and the rest is copies, page faults and the concurrent load.
Sparing one copy of each piece gave 473, 550 and 487 MB/s against 532, 500 and 515: no gain. Huge pages for the heap gave 177 to 195.
