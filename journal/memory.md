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

## The joiner that needed 2.57 s

The whole host stalled. Around that start, the recorder missed its samples for 2.5 s, the process needed 0.62 s to log its first
event, views took 200 ms instead of 6, and the clients' rates fell to an eighth. No fault was active. The check is unchanged.
