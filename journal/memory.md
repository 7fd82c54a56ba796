# Flat memory under churn

The first soak grew by 9.5 MiB over 1,361 starts. `tools/promises/measure_memory.py` replaces 4 of 12 nodes at a time, about
10 per second on 4 CPUs, with one crash in 40 departures. One long-lived node ran under tcmalloc's heap profiler.

| Version | Resident MiB of a long-lived node, by replacements | Largest growth in the profile |
|---|---|---|
| Sessions expire after 150 leases | 15.0 at 500, 17.7 at 1,000 | Sessions: 64 per joiner, kept for 300 s |
| Opening a session closes those of departed nodes | 15.3 at 1,000, 21.3 at 4,000 | Chunks: 83 kB to 1.5 MB in one map |
| A leaver's bag stays one chunk | 15.3 at 1,000, 19.4 at 4,000, 22.0 at 6,000 | Not profiled; task shards of up to 266 kB |
| A leaver also merges its node's available chunks | 13.5 at 1,000, 14.6 at 4,000, 16.6 and 19.8 at 10,000 | Not profiled; one task shard of 783 kB at about 7,500 |

The host was overloaded during the last quarter of the last run.

- **Sessions.** The owner's node id is in the high bits of the session id, so the snapshot format is unchanged. Task calls
  without sessions were rejected: a retransmission could then apply twice with no crash.
- **Chunks.** I had expected runtime tables, not the work itself. Each leave cut every stack into about log2(size) chunks. Keeping
  the bag whole gained little here, probably because tasks that stall for 5 ms cut it too. Merging into every kind of bag failed
  the conservation test, whose interval bag can merge only while it is empty. So only bags with `split_top` are merged.
- **What still grows.** Pending tasks, by about 100 bytes per replacement. The likely cause: a joiner starts a new
  depth-first path, and here no subtree ends before its worker leaves. Ordered bags, and bags without `split_top`, are not merged.
- **Bounded.** The timeline holds at most 1,024 samples, and the view log 64 deltas. Channel counters are bounded by the shard
  count, which follows the peak node count. Neither the counters nor the transport showed in the profile.

## Searches whose tasks block

The third promise check saw 115 MiB in a closure that used a `Bag` (promise-check.md). Its programs were not kept, so two were written outside the
repository, each with `Task` and with a `Bag` without `split_top`. A task sleeps for 1 ms, and then uses `claim`, `find`, `get_or_insert`, an accumulator,
a record and the solution file. They ran on 8 nodes of 3 workers under the faults of `record_run.py`, up to five jobs at once on 6 overloaded CPUs. A replaced
`operator new` sampled one call stack per 32 KiB, so the allocator was still glibc's. The samples added up to within about 5% of `mallinfo2` on the large heaps.
Every figure is from one run, and chunk counts are estimates from those samples.

### The closure: the search's own data

A random graph with 300,000 vertices of degree 3. Sizes are the largest medians of a minute, before the change below.

| | `Task` | `Bag` | Course |
|---|---|---|---|
| Tables, MiB on all nodes | 198 | 202 | Flat after three minutes; about 120 bytes per entry and replica |
| Pending chunks | 132,000 | 252,000 | They rise and fall with the search's frontier, which by arithmetic peaks at 270,000 edges in any order. |
| The same, MiB on all nodes | 97 | 169 | About 235 bytes per chunk and replica, for a task of 16 bytes |
| All other allocations, MiB per node | 2.3 | 2.3 | Flat. It includes sessions, logs, the transport and 45 spare threads. |
| Largest resident size of a node, MiB | 106 | 156 | 108 and 164 after the change |

- A blocking search cuts its bags down to single tasks. A leaver merges those of `Task` again, and cannot merge this `Bag`. That is the difference.
- The peak is on a node that inherits a departed node's chunks. It held over 240,000 chunk replicas, and 51 MiB of tables.
- The resident size then stays, as it did in the promise check. One node kept 135 MiB for three minutes, of which 49 to 94 were free in malloc.
  The heap is trimmed only when spare threads end, and only up to 128 MiB. That was left: the memory is reused, and a trim would not lower the peak.

### A tree with fixed tables: growth with every replacement

A binary tree of 10^8 tasks over 4,096 keys needs constant memory, but its `Bag` gained about 250 chunks, or 170 KiB in the cluster, per replaced node.
It is the growth under "What still grows", multiplied by 16 threads per worker and by one chunk per task. A joiner stole the oldest chunks, and each of its 48
threads started a depth-first path. When it departed, the small chunks of those paths went to the end of a queue, whose front supplied the next joiner.

| Order of received chunks, simulated: 8 nodes of 48 threads, height 27 | Chunks after 100 replacements | After 1,000 |
|---|---|---|
| Oldest first | 33,000 | 145,000 |
| From 256 chunks on, the highest sequence first, for threads and thieves | 15,000 | 39,000 |
| **The same, and the sequence is a Lamport clock** | 12,800 | 10,600 |
| The same, and a thief gets half of them | 16,800 | 58,600 |
| Deepest first, which needs a new field in messages and snapshots | 9,200 | 8,800 |

My first guess was that only the joiner's own threads had to take the newest or deepest chunk. In the model that removed less than half of the growth, since the
thief still received only the oldest. A threshold of 64 gave the same as 256. Below the threshold nothing changes, so an ordinary steal still gets the largest tasks.

| Real processes | Faults | Starts | Chunks, old | New | Largest resident MiB, old | New |
|---|---|---|---|---|---|---|
| `Bag` | `record_run.py` | About 60 | 17,900 | 8,800 | 27.6 | 20.1 |
| | | About 200 | 51,000 | 10,600 | 40.7 | 21.4 |
| | | 259 | | 10,000 | | 23.0 |
| `Bag` | Those of `measure_memory.py`, 2 starts per second | About 520 | 54,900 | 17,700 | 30.5 | 21.1 |
| | | 1,208 | | 29,100 | | 25.8 |
| `Task` | The same | About 480 | 4,400 | 3,700 | 20.0 | 20.8 |

- A first version did not let a leaver merge its backlog, and `Task` reached 27,600 chunks in the last row. The `Bag` rows are from that version; they merge nothing in either.
- **Growth has not stopped at 2 starts per second**, where a thread runs about 13 tasks in its life: about 16 chunks per replacement remain, against 100.
  With 3 threads per node and no merging, the model also keeps growing, at a third of the old rate.
- `synthetic-search --sleep` with 600,000 tasks of 6 ms, on 8 nodes of 32 workers with churn every 2 s and a crash every 6 s, took 14.71, 13.85 and 13.78 s before, and 13.97,
  13.90 and 13.79 s after, run alternately. No other benchmark was repeated.
- `PendingChunksStayBoundedWhileNodesAreReplaced` ends with 8,900 chunks; with 27,892 without the Lamport clock, and 84,681 without the backlog. Its limit is 20,736.

## The joiner that needed 2.57 s

The whole host stalled. Around that start, the recorder missed its samples for 2.5 s, the process needed 0.62 s to log its first
event, views took 200 ms instead of 6, and the clients' rates fell to an eighth. No fault was active. The check is unchanged.
