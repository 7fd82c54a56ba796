# Table reads at memory speed

**Problem.** A node fetched each entry of a `Table` singly, with six messages and 44 to 71 µs of network-thread time, and forgot it with the round. With 32 workers whose every task
read one of 4 × 10^6 entries, it was 21% efficient. A read also needed all three replicas, so one paused node of 16 halved the work of the others.

All figures are single runs of real processes with sleeping tasks, on 32 cores with a load average of 70 to 250. They are rough.

| Measure | Before | After | Goal |
|---|---|---|---|
| Efficiency with a cold table of 4 × 10^6 entries, from 2 to 6 s after the round's start: uniform; Zipf | 0.24; 0.43 | 0.93 and 0.95; 0.97 | 0.95 (0.995 without reads) |
| A joiner's first 29 s with 10^5 entries, against a warm node | 0.885, on an idle host | 0.97; it loses 0.5 s more than with a `Constant` | 0.99 |
| Work of healthy nodes while one of 16 is paused for half of the time | 0.52, on an idle host | 1.00 | 0.98 |
| A `Constant` of 500 MB at a joiner that also holds a replica: first task; peak memory | 4.4 s; 2.05 GB | 2.6 s; 1.05 GB | 0.5 s; 1.2 GB |

## Getting the entries

| Option | Verdict |
|---|---|
| Omit the queries of the backups | 0.21 to 0.23 in a prototype. The cost is in having a message for each entry. |
| Fetch a shard's entries, and insert them into the cache of single entries | Not built. That cache takes 30 to 80 bytes for an entry of 8, or 176 more for a string, each insertion misses the processor's cache, and only a worker knows its layout. |
| Sweep all shards once a table is hot | Not built. It needs a cursor that survives splits, retries and a choice among replicas. |
| Copy pages from tree neighbors | Not built. A table is striped over all nodes, so the replicas already share the load of a burst of joiners, and a neighbor may have only a part. |
| **Demand paging** | Chosen. A hit asks the node that has just answered for the page around it, so no request goes to a silent node, and none is repeated: the next miss asks again. |

The replica builds a page on its strand by a counting sort, and the reader searches those bytes as they arrive. A page proves no absence, so it may omit anything: uncommitted entries, large ones, or later ones.

A node starts paging only once its reads have cost as much as the table; see [table-batches.md](table-batches.md).

A table that grows outdates its pages. Replacing a page at each miss would multiply the cost of a memo table's reads by about five, by calculation. So a remote read earns a quarter of its own cost toward replacements, and a batch of reads counts once.
A full cache fetches nothing more and evicts no page of a table in use: keys are hashed, so all pages are equally useful, and the cache of single entries holds the hot keys.

Readers take no lock. A mutex for each of 64 directories would be contended by 32 workers, and a reference count by every hot page. A snapshot of the directories in each worker would let idle spare threads retain replaced pages. Epochs cost one fenced store.

## Any replica (R280)

The prototype sent every read to any replica, and did not check for a commit. But only the primary can answer a miss, so each `find` of an absent key would take two round trips. The ordinary path therefore stays, at no added cost, and the
replicas are asked only while a shard stalls.

A slow link stalls shards too, and three further requests would add to its load. Beside a silent replica the others answer at once, so the delay grows with the latency of the first reply. A fill stalls from its own load, so an insertion of a new key stops the hedging of insertions for a lease.

A replica applies an entry before its commit. Requiring a fully committed log fails exactly when it is needed, since nothing commits beside a paused replica. So the replica scans its uncommitted entries, and withholds only their keys.

## `destroy` (R281)

The first plan had a generation in each reply. The phase index suffices: a `destroy` commits on all replicas before its phase ends, so a replica of a later phase's view has it. A generation is needed only to keep entries across rounds.

| Option | Verdict |
|---|---|
| In the result of the set-up code | It needs no further view, but snapshots store that result. |
| In the shards, checked by the first read of a round | A round trip on every node in every round, and more state to copy and split. |
| **A view before the `destroy`** | Chosen. A round that destroys a table pays one view, and any other nothing. Tables share 64 generations, so one `destroy` in 64 discards the pages of an intact table. |

## Constants

A node held a constant as chunks for its tree children, as their concatenation, and decoded. The chunks cannot be dropped while the tree is the source, since each later joiner would then read through the root's link. But above 32 MiB the chunks are
spread over at least 64 shards, so nodes now read them from the replicas and keep none. A vector of plain values takes each chunk as it arrives. Other types still need their whole encoding while they are decoded, because a `Decoder` reads one contiguous range.

## Local lookups

| Nanoseconds, `reference-benchmark sequential local` | `Cache::find` | Repeated `Table::find` | `get_cached_bound` |
|---|---|---|---|
| Before | 27 | 43 | 1.6 to 2.9 |
| Forced inlining, and integer keys without the hash | 22 to 28 | 9.5 | 1.7 to 3.2 |
| A loop counter of 64 bits in the benchmark | 8.4 | 9.2 | 1.8 |

**Wrong guess: the lookups themselves had become slower.** Most of the loss of `Cache::find` was in the benchmark. GCC spilled its 32-bit loop counter and loaded it as 64 bits, and that stalled for longer than a lookup takes. The rest came from helpers that a large program
leaves out of line. A table with integer keys now also skips the 128-bit hash on a repeated `find`.
