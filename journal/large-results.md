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
