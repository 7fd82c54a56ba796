# Large results

The case: `synthetic-search --task-count 200000000 --key-count 1000000`, where every task increments a random key of
a `std::unordered_map`. `sequential` takes 40 s, bound by cache misses. Between two checkpoints every worker changes
almost every key, so sending only what changed saves nothing. The host was shared and often oversubscribed, and runs
of one version differ by a factor of two; the waiting share is the steadier figure.

| Version | 1 × 16 | 4 × 4 | Waiting, 4 × 4 |
|---|---|---|---|
| The network thread inserts each delta into a hash table | 66 s | over 90 s | |
| Sorted vectors in the accumulator, and deltas paced to 50 MB/s per node (not measured apart) | 6.0 s | 11 s, 22 s | 43% to 50% |
| Merging in place | | 13.5 s, 18 s, 23 s | 53% to 61% |
| Large merges on a background thread | 8.6 s | 10 s, 22 s | 19% to 25% |

Three more runs were cut off at 25 s, when the host ran other tests. With about 50 runnable threads on 32
vCPUs, the last version took 26 s as 1 × 16 and 60 s as 4 × 4; the exit followed the last task by 2.3 s and 1.4 s.
Merging in place showed no gain.

The first version had the network thread of each of three replicas spend about 300 ns per entry, while the workers
produced entries in parallel. Now the worker sorts its delta, and the accumulator keeps sorted parts of geometrically
decreasing size, so a small delta costs no pass over a large map. A result with its own `combine` cannot be
flattened, and gains only from the pacing and the background thread.

What remains is on the workers: they encode, sort, free and rebuild their tables at each publication, which takes 27%
to 37% of the time.

Rejected on paper: results as opaque chunks that workers compact. Replicas would only copy bytes, but every worker's
delta would still cross the network, and a node would need a full merge each time it went idle.

Small deltas have the opposite problem, up to 10^5 publications per second. A worker keeps copies of its uncollected
deltas, and replaces them by their combination once there are 16 and their size has doubled.

## One flat table per node

**The limit.** The 40 s of `sequential` are cache misses in a 40 MB table, so 2.5 s would be a linear speedup. With a
table that fits in the cache, the user's own task, `malloc` and `free` take 64 ns: 0.8 s on 16 cores. Each entry then
costs two cache misses in a shared table, and each checkpoint sends up to 16 MB per node to three replicas.

A worker now publishes when its maps reach 8,192 entries, and inserts them into the node's table: 64 partitions with a
lock each. Replicas use the same table, so nothing is sorted until the user's container is rebuilt. Shared sorted runs
were rejected on paper: seven merge levels per entry, and 32 MB for each merging worker.

The runs had 16 vCPUs to themselves, while builds kept the other 16 and the shared cache busy. There are one or two
runs per cell, and the rows did not alternate. Memory is the peak of the largest process.

| Version | 1 × 16 | 4 × 4 | 16 × 1 |
|---|---|---|---|
| Sorted vectors | 8.8 s, 1,765 MiB | 9.6 s, 796 MiB | 11.2 s, 592 MiB |
| Flat table, 16,384 private entries | 2.6–2.7 s, 215 MiB | 4.0 s, 314 MiB | 6.4–6.7 s, 364 MiB |
| 8,192 entries, and a prefetch for displaced entries | 2.0 s, 202 MiB | 3.7 s, 314 MiB | 5.7–5.8 s, 373 MiB |

The first two rows include an `ldexp` call in the benchmark, 4% of the second row's profile. As 1 × 16, limits of 4,096,
8,192, 16,384 and 65,536 private entries took 2.2, 2.4, 2.3 and 4.8 s. Huge pages gained nothing. My first prefetch for
displaced entries gained nothing either: GCC had removed it, because it was inside a function without other effects.

| 4 × 4, one run each | Sorted vectors | Flat table |
|---|---|---|
| 10^8 tasks, 10^6 Zipf keys | 3.4 s, 482 MiB | 2.0 s, 269 MiB |
| 2 × 10^7 tasks, 10^6 strings in a `std::map` | 14.2 s, 1,509 MiB | 5.2 s, 741 MiB |
| 2 × 10^7 tasks, 10^5 keys: a tenth of the main case | | 0.43 s, 57 MiB |

As 16 × 1, a node changes almost every key between two checkpoints, and the replicas' merges and TLS took half of the
CPU time (profile of the second row). A steal waits for such a checkpoint.

**Work at risk.** One node with 4 or 12 workers and two backups, by the committed task count against an even rate:
0.75 to 1.02 s with 10^6 keys, and 1.4 to 2.2 s with 10^7. Pausing the workers would bound it, but on a slow link that
costs most of the throughput, so it was not built.

Two later changes have no measurement: the checkpoint interval shrinks by the duration of the last staging, down to half,
and another thread frees the user's container after `report`.

## From the last task to the result

Promise 2 was missed: 8 s for a map of 2 × 10^7 keys (320 MB), and 12 s for a report of 170 MB of JSON, which `run` printed after 22 s. All
figures are from 8 vCPUs, while builds used the other 24. I expected the user's container to dominate. It was a third.

**Limits, measured here.** Fresh pages cost 0.8 s per GB on one thread, four times the copy into them. One TLS transfer of 320 MB takes 0.3 to
0.45 s of the sender's network thread. As 4 × 2, the map crosses about three such transfers in sequence, and linking 2 × 10^7 nodes is serial, so
I estimate a floor of 1.5 to 2 s. The report has 1 s of the program's own sort.

| Phase, 4 × 2, from profiles | Before | Change | After |
|---|---|---|---|
| Map: merges and collection | 3.1 s | Parallel merges into presized partitions; parallel page faults | 1.6 s |
| Map: deciding the view with the result | 1.5 s | A bare majority first | 1.0 s before this change; not profiled after |
| Map: building and reading the container | 3.1 s | Groups of buckets or keys, whose nodes are allocated in parallel | 1.2 s |
| Report: formatting | 7 s | Append to one buffer, not a string for each value; arrays of numbers in parallel | 0.3 s |
| Report: each reading of `result.json` | 1.5 to 3 s | A scanner instead of a parser; the launcher reads it once | 0.5 s |

The steps, with one run each. The figure is the time to the final view.

| Step | Map, 4 × 2 | Map, 1 × 8 | Map, 8 × 1 | Report, 4 × 2 | Report, 8 × 1 |
|---|---|---|---|---|---|
| Start | 7.8 | 5.3 | 7.7 | 11.7 | 11.9 |
| Parallel merge and decoding, one JSON buffer | 5.3 | | | 5.0 | |
| Nodes in bucket order, parallel page faults, fewer copies | 4.1 | 4.0 | | 4.4 | |
| The deltas of a checkpoint merge as a batch | 2.4, 2.9 | 1.7 | 6.0, 6.7 | 3.9, 3.6 | 5.4, 5.1 |
| A large view goes to each voter once | 3.1 | | 4.9, 3.9 | 4.0 | 4.3 |

Old and new alternately, to the creation of `result.json`. The result and the printed text had equal hashes in all runs.

| Case | Old | New |
|---|---|---|
| Map, 1 × 8 | 5.3, 6.7, 5.0 | 1.5, 1.8, 1.7 |
| Map, 4 × 2 | 8.6, 6.3, 7.7 | 3.1, 3.3, 3.2 |
| Map, 8 × 1 | 7.7, 7.4, 6.6 | 3.9, 3.6, 4.0 |
| Report, 1 × 8 | 8.0, 10.0, 7.4 | 3.6, 3.9, 3.3 |
| Report, 4 × 2 | 11.3, 9.7, 9.3 | 4.5, 4.7, 3.9 |
| Report, 8 × 1 | 12.5, 10.7, 11.2 | 5.3, 4.5, 5.4 |
| 1.1 GB map, 4 × 2 | 34.3 | 11.4, 10.3, 10.3 |
| 5 × 10^6 string keys, 4 × 2 | 12.7 | 5.4 |

The exit of `run` with the report went from 15 to 22 s down to 5.6 to 7.8 s. The cost: with several nodes, the map's tasks took 0.1 to 0.5 s
longer, of 1.4 s, presumably because the merges now compete with the workers instead of piling up. Peak memory was not compared.

**What failed.**

- Huge pages: 320 MB took 0.02 s if the virtual machine had used that memory recently, and 2.0 s if not. The file's large page-cache folios show
  the same symptom, which is most of the 0.9 s for writing the report.
- My first parallel decoder made the program's loop over the map take 1.2 s, since the nodes of a group were linked in another order than they
  were allocated.
- Threads inside one merge did nothing for 1 × 8: each delta holds one partition, so they queued for one lock. Hence the batches.

**JSON.** nlohmann's parser reads about 100 MB/s. simdjson and RapidJSON would be new dependencies, Boost.JSON's source header can clash with a
user's copy, and a checksum would change the document; none was tried. The scanner checks the grammar, leaves escapes and UTF-8 to the library,
and is tested against it for every change of one byte in a sample.

**Views.** The coordinator sent a large delta twice to each of six voters. It now proposes to three, tells those only the ballot, and sends the view
to the rest. With that path forced on for every delta, 600 random simulations passed.

**What remains.** The input of a set-up phase goes to every node, although one worker reads it. Sorting string keys misses the TLB. Every node reads
`result.json` before it exits.

## A result of 1 GiB

The goal of 5 s is still missed. The host had a load average of 25 to 90 on 32 vCPUs, so only figures of one row compare.

| Step, 2^26 keys | Layout | Before | After |
|---|---|---|---|
| A parallel loop commits without a wake-up for each iteration (one run each, at load 26 and 41) | 1 × 8 | 6.4 s | 4.4 s |
| Version 0.1.0 against all changes, alternately, at load 80 | 4 × 2 | 17.7, 17.9 s | 11.1, 8.9 s |
| The same with 2 × 10^7 keys | 4 × 2 | 4.5, 5.0, 3.4 s | 2.8, 2.2, 2.7 s |
| The same with the report of 170 MB | 4 × 2 | 5.2, 5.6 s | 4.7, 4.1 s |

Rebuilding the container used 2.5 of 16 threads. I suspected `mprotect` in `malloc`, but the profile showed the scheduler: the serial linking passed from thread to
thread 4,096 times.

With large values in the root shard, a profile of 22.5 s at load 58 had 2.5 s of last checkpoints, 7.5 s of collection, 2.5 s of encoding and copying, 6 s for committing the
result as the input of the set-up phase, and 6.5 s of rebuilding. That commit made the new design slower than the old one for this program. So set-up code that can call no
object, which static initialization detects, now runs on the coordinator's thread once a result has 16 MiB. Its cost: the largest process grew from 6.3 to 8.4 GiB, since
one node holds the combined table, its encoding and the user's container at once. Set-up code that does call objects still pays for the commit.

Not built: the coordinator could decode its last parts directly, without merging and encoding them (about 3 s of that profile), and the collection could stream
one partition at a time, so that transfers and merges overlap. Huge pages were as erratic as before: 0.05, 0.44 and 2.1 s for 1 GiB, against 0.53 to 0.79 s.

## The second attempt at 1 GiB

`synthetic-search`, 2^26 distinct keys, as 4 × 2. The host's load average was 30 to 90 on 32 vCPUs, so the CPU times are the steadier figures.

| Step | Last task to done | Other figures |
|---|---|---|
| Start | 7.4 s at load 30 | 8.5 GiB in the largest process |
| The coordinator decodes the user's result from the parts that it receives, in a tree with four children per node | 5.2, 5.4 s at load 42; 8 × 1: 5.4 s | 6.5 GiB |
| The buckets are zeroed while the entries are grouped | 4.4, 4.5, 8.5 s at load 58 | |
| Partitions in which few keys repeat only append | 5.6, 6.9, 6.3 s against 6.6, 7.2, 5.8 s, alternately at load 90 | 5.8 GiB. With 3 × 10^7 keys, 20 CPU seconds for 25. With 10^7 keys that repeat six times, 32 and 33 for 36 and 34. |

On an idle EPYC with 32 vCPUs, the version with all steps took 4.07 and 3.78 s. Later runs on the shared host took 5.7 to 8.8 s, and their profile shows about four cores for all nodes together.

A profile after the first step had 0.8 s of last merges, 1.5 s of encoding and transfer, 1.5 s for one thread that zeroed 0.5 GB of buckets in pages that the
virtual machine had never used, 2.5 s of building nodes, and 0.4 s in the program's own loop. Linking the nodes of a `std::unordered_map` is serial, at about 25 ns
each, so 1.7 s of that is a floor. Grouping needs the bucket count, which only `reserve` reveals: an allocator that throws reports it without the zeroing.

Appending needs to know when keys begin to repeat. A sample of the keys misses a few hot ones, whose entries would then grow without a bound, and a rebuild at each doubling
hashes most entries after all. So each partition has a HyperLogLog sketch of 256 bytes, and indexes itself for good once a third of its entries are duplicates.

Not built: streaming the partitions, so that the transfer overlaps the decoding. The order of buckets needs all entries first.

## Dense results

A vector of 32 MB with `combine` took 53 copies for each worker: every publication encoded it, and the compactor kept copies of the encodings.

| Option | Verdict |
|---|---|
| A worker keeps its result across publications, and passes it on only for a checkpoint | On paper: a checkpoint then waits for every worker's running task, against R8. |
| Workers combine in a tournament, and a pool recycles the results | Built first. 83 copies with 32 workers: a preempted worker holds up to three. |
| One partial sum for eight workers, each with a lock | Chosen. 69 copies. |
| The same, and `malloc` maps blocks from 8 MiB on | 45 copies. A freed block of 32,000,000 bytes raises glibc's dynamic threshold, and each thread's arena then keeps one. Setting it at the first merge was too late. |

A result is *large* once an encoding has had 256 KiB. Its node-wide sum is encoded once for each checkpoint, without its runs of zero bytes. A worker answers a
request for a checkpoint every 100 ns per byte of its *smallest* encoding, so every 3.2 s for 32 MB. The earlier rule used the latest size, which is unstable for a list that
grows faster than the allowed rate: each wait makes the next delta larger. A publication during a long task used to put the result into the task's chunk, and now detaches it too.

With tasks of 276 µs on 3 × 32 sleeping workers, publications took 1.5% of the time in the steady state. The rest of the loss is at the start and the end, where each of about 10,000
handovers of a chunk passes over 32 MB. So a worker now runs for as long as that takes before it shares. Applying that also after it takes a chunk gave 7,877 publications for 9,955, and 18.4 s for 21.8, in one run each.

A node with several replicas has three to four totals, and as many deltas in transit. That misses (2 W + 8) copies below about five workers. Merging one huge result at a time
and the changes above took 4 × 1 from 23 copies to 16.

`DenseHistogram` avoids the pass: it allocates blocks of 64 bins at their first use, and encodes only nonzero weights. A log of additions that becomes an array
was rejected on paper, since a few hot bins would fill it. Exactly reproducible floating-point sums need 30 times the memory with a long accumulator; integer weights give that.

## `TopK`

An insertion into a sorted vector of 10^5 items moves 400 kB on average, and every publication started from an empty one. Above 1,024 items it now appends, and selects
when the buffer has doubled. A second, unsorted field would have left `items` silently stale for code that reads it after `add`, so `items` sorts itself when it is read. Its type id and
its encoding are those of the vector. 2^26 items as 4 × 1 took 0.45, 0.50 and 0.40 s, against 0.35, 0.37 and 0.55 s for a hand-written `std::nth_element`, alternately at load 58. Sorting
the source of each `combine` had given 0.49 against 0.33 s.

## Stacks

Moving the library's temporaries to the heap would not cover the user's own `Task child = task;`. So every stack grows by 8 results and 48 bags. The main thread's cannot, so it switches to a
mapped one with `makecontext`. A new thread would not do: the crash handler and the search for child processes depend on the main thread's id and signal mask.

## Rounds with large outputs

200 rounds with results of 16 kB as 4 × 1, alternately at load 58: 1.43, 1.06 and 1.02 s, against 1.33, 1.19 and 0.99 s for version 0.1.0. With no map, 0.62, 0.56 and 0.45 against 0.48,
0.49 and 0.39 s. So the commit of the output is not the cause of the difference in large-values.md, and nothing was changed for it. With the later work on short rounds, at load 30: 0.75, 0.72 and 0.88 s, against 0.90, 0.99 and 1.00 s.

## Lists of witnesses

10^7 vectors of eight numbers, 650 MB, as 4 × 2: 5.6 and 5.1 s to done. Decoding the parts in parallel, and exempting such types from the one-at-a-time merges, gave 5.7 and 3.9 s, which is within the noise; at load 158 it took 7 and 17 s.
The tasks end long before the checkpoints do. A profile then has 1.2 s in which one thread encodes a shard's list into a growing string, since a type with its own `combine` is opaque to the library. That was not changed.
