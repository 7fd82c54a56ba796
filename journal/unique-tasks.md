# Tasks travel to their keys

## The problem

A closure of 10^6 states with four `claim`s each took 2.6 s in `sequential` and 26 s as 4 × 2. Every edge cost a blocked thread and two round trips, and a key took 120 bytes.
The goals were 2 M distinct keys per second and core as 4 × 4, 1.5 M as 2 × 16, and 12 bytes per key and replica.

Unless a figure says otherwise, it is from a host with 32 vCPUs and a load average of 35 to 65, on which one session gets 3 to 5 cores. There only CPU time means
anything, and it varies by ±25%. A key is a distinct state, and has four edges.

## The data path

A prototype without recovery compared the designs, in M keys per CPU-second, on a less loaded host:

| Design | Speed | Bytes sent per key |
|---|---|---|
| One thread, presized set, prefetching | 7.8; 4.7 on this host | |
| Hash-distributed, no replication | 4.1 | 21 |
| A deferred update, a partition's entry, then a task shard | 0.61 | 315 |
| Send keys, keep the tasks, log the grants | 2.1 | 49 |
| **Send the records at once; one entry stores the winners; backups only append** | 2.6 | 40 |

Relative to the last row, it gave 0.63 if the sender commits first, 0.68 if backups build sets, 0.39 if duplicates are replicated, 0.78 with a separate task shard, 0.46 without
prefetching, 0.82 without huge pages, and 0.90 with a local filter of sent keys. The product is that row with a separate task shard.

## Where the product differs from the model

An exhaustive model of three shards gave the rules. Two of them became simpler.

**A checkpoint waits for acknowledgements instead of holding records (R42).** In the model a checkpoint stores all unacknowledged records. That needs a further kind of state in task
shards, a sender for the records of a shard without an owner, a case in deletion, and a format. Waiting needs one ticket. It costs a steal one more round trip while records are in flight,
and while a partition is unavailable no node with records for it can commit or give work away. The bounded window stops the closure then anyway.

**That last guess was wrong for searches with few keys.** The promise check, with two keyed spawns in every 16th task, reached 65.9% efficiency, and joiners waited up to 6.8 s: some node
was silent 43% of the time, and each silence stopped every steal in the job. Now a checkpoint whose acknowledgements are 50 ms late stores its records as *chunks* with a reserved sequence number.
Chunks already move, drain, block idleness and go into snapshots, so none of the four costs above arose. Above 1 MiB the checkpoint still waits, since a saturated closure would send
everything twice. The same record then reached 88.1%, on a host with a load average above 100.

**Batches are valid for a stream id, not for one epoch (R43).** A closure of 10^8 keys makes about 50 views, mostly for sizes, and each would repeat all windows. The model's counterexample to
"valid for the round" is a late batch of a leaver whose tasks were rolled back, so the receiver also requires that the sender still has its task shard. A thief that rolls back keeps its shard, but
also keeps its unacknowledged records, and is not idle until they are acknowledged.

Each remaining counterexample is a scenario in `key_rules_test.cpp`. The model's two about key sets in transit do not apply, since partitions move as replicas.
Removing R41 to R46 one at a time (of R43, only the check of the task shard) showed that the first scenarios of R41, R42, R44 and R46 passed without their rules. A key of the model has
several spawners, so a lost record was replaced; the root task ran where the wave starts; and no task was pending at a split. They now assert the rule itself, and R46 has a unit test.

## Options for the growth of the pool

| Option | Verdict |
|---|---|
| A fixed large count | 4,096 partitions on 4 nodes make every batch tiny, and every view large. |
| Split by sending half of the keys through a channel | Moves half of all data three times, while the search stands still. |
| **Fork each replica, as object shards do** | Both halves share the immutable blocks, and each command filters 1 MiB. The primary then builds a new index. |

A partition splits again only once it is filtered. Otherwise growth from 4 to 400 nodes would make 128 descendants scan the same blocks. A capture filters too, since placement copies a child at once.
Partitions never merge, so a job keeps four for each member of its peak. Their placement ignores the measured request rate, which is noise for uniform hashes.

The first random seeds with splits found a placement livelock with racks (3,487 views in 2 s). A first guess, that the promoted learner only looked overloaded, cured one seed of two. Four
`conservation` failures were the checker's: no step had ended with the child at index 0, so it believed that the parent's filtered keys were nowhere.

## The index

The set of 8-byte keys stores a bijective hash in buckets of one cache line, at a load of 66 to 87%, so the primary needs 8 + 9 to 12 bytes and the mean of three replicas 11 to 12.
In the prototype, Boost's and Abseil's flat sets were half as fast, and paused for 0.8 to 4.7 s. Here `boost::unordered_flat_set` needs 292 ns per key of a closure of 10^8, a presized linear-probing table with
prefetching 230 ns, and all of `sequential` 178 ns.

| Change | Gain by itself |
|---|---|
| AVX2 probes in passes, instead of scalar ones and a loop for full buckets | 171 to 142 ns per key at 25 M keys |
| Growth in place with `mremap`, rehashing from the end | Zeroing of pages: 43 ns per key as 1 × 16 before; 7 to 25 ns afterwards, on other layouts |
| Flights of 2 MiB instead of 512 KiB, two open insertions per partition, releases of at least 8 chunks | 24,000 to 7,000 appends per node for 5 × 10^7 keys; 520 to 410 ns of CPU per key |
| Flights of 4 MiB; one open insertion; a larger `malloc` top pad; huge pages for the heap | Within the noise |
| One sorted buffer per flight, no encoding of local batches, flights routed in parallel; measured together with the transport's bulk threads | Network thread: 220 to 77 ns per key |

Other keys use 16-byte slots that point into an arena, which is two cache misses for a duplicate.

## The limits

With four edges on N nodes, a key costs 32 (N − 1) / N bytes for its records, 16 for the backups of its partition, and 16 for those of the task shard: 56 as 4 × 4, and at most 64.
A link of 10 Gbit/s therefore carries 20 M keys per second and node. The profile of 10^8 keys as 4 × 4, in ns of CPU per key:

| Part | Cost |
|---|---|
| Index: probes and hashing 60, rehashing 15, zeroing pages 25 | 100 |
| Tasks, their records and the workers' waits | 43 |
| Routing | 21 |
| Encryption | 30 |
| Sockets, copies and wake-ups on other threads | 80 |
| Network thread: copies 13, allocator 15, page faults and wake-ups 25, the rest | 77 |
| Total | 350 |

The first two rows are what `sequential` pays too. The network thread would cap four nodes at 52 M keys per second, against a goal of 32 M.

A wrong guess: wall times of 9 to 11 M keys per second, with no thread above 30% busy, looked like a window that was too small or like stalls during rehashing. A time line showed even, low
use throughout. The kernel's autogroup gave the session that many cores, whatever its nice value: a 16-thread shared table got 4.8.

Not built: the task shard's copy of each released task, 16 of the 56 bytes, could be omitted when a checkpoint consumes the chunk before its delivery is replicated. That needs entries that are atomic as a
group. The prototype puts its gain at 28%.

## Hundreds of nodes

`lifeline-simulator study --workers 32 --group-size 32 --message-cpu-us 20`, simulated:

| `--nodes`, `--tasks`, `--keys` | Efficiency | Messages per second and node | Peers, mean |
|---|---|---|---|
| 100, 3 × 10^7, 10^5 | 98.3% | 4,800 | 98 |
| 400, 1.5 × 10^8, 4 × 10^5 | 98.6% | 4,200 | 392 |
| 2,000, 5 × 10^8, 5 × 10^5; stopped after 2 simulated seconds, with 1,979 members | 97% busy | 1,900 | 607, and rising |

These closures are sparse, so nearly every batch has one or two records, and the interval of 80 µs for each batch of a partial flight bounds their rate. A dense one has full flights, whose batches have 32 KiB up to 512 nodes and
8 KiB at 2,000 (calculated). The prototype ran at 78% of its speed with 8 KiB. An idle connection takes 5 kB. Two hops would double the bytes of the records, which are the larger cost, so they are not built.

## On a quiet machine

Single runs on 32 vCPUs are in the manual. As 4 × 4 they reach 74% of the goal, and as 2 × 16 only 35%, with 7 of 32 cores busy. The likely limit there is the one connection, which carries 1.6 GB each way and reaches
about 1 GB/s, with the appends queued behind the batches. That is not confirmed, and no constant was tuned on such a machine.

The longest pause of a network thread is 8 to 15 ms on most nodes, and 30 to 100 ms on one node of a run. Profiles of those show copies and page faults spread over many handlers between two polls. Bounding the bytes that a
sender encodes in one poll did not remove them, so they are probably the windows of several senders that arrive together.

`spawn_if_better` runs every record that was the best on arrival: 17 M tasks for the 1.1 M keys of `shortest_tour sequential 18`. Dropping a pending record once a better one has arrived should save most of them, and is not built.
