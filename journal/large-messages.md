# Results of any size

A job with a 320 MB map did not finish. I expected a stalled network thread. The code had four separate faults:

1. Results travelled in a wave, and every view cancels a wave. With snapshots every 10 ms, a 32 MB map on three nodes
   gave no result in 100 s. `test_large_results.py` has that case.
2. The network thread copied each large message several times: wave replies, Paxos values, views and tool replies.
   `Accept` used the control lane, so heartbeats waited behind it. A message was limited to 1 GiB.
3. An accumulator blocked the network thread at a backlog of 512 MiB, and was freed on it.
4. The last step was only slow. With 1 and 2 fixed, on a host at a load average of 50, the result of 2 × 10^7 keys was
   in a view after 12 s with no eviction, and the set-up phase then took 30 s to rebuild and free the user's
   `std::unordered_map`. That probably explains much of the original timeout.

## Collection

| Option | Verdict |
|---|---|
| Defer views during the last wave | On paper: leaves and evictions cannot wait, so churn still starves it. |
| The coordinator pulls every shard | On paper: 2,000 maps of 16 MB cross one link. |
| Move results through the shards' channels | On paper: three times the traffic and merges. |
| **A tree of requests by shard, after termination** | Built. The results no longer change, so it needs no epoch. |

Results up to 256 KiB stay in the wave, which saves new connections.

## Large values

Pieces in the protocol would need a stream each for Paxos, views, joiners and tools. Instead the encoder lists a
`SharedBytes` of 1 MiB or more as a splice, the send queue frames it in place and drops a repeated message that is still
queued, and the decoder returns a slice of the receive buffer. It finds that buffer in a registry by address; passing
an owner through every message handler was the alternative.

With the tables of [large-results.md](large-results.md), the 320 MB map takes 8.3 s as 1 × 16 and 9.4 s as 4 × 4, with
2.0 GiB in the largest process (one run each). About 8 s follow the last task, mostly on one thread.

Views, joins and the collector no longer use splices: see [large-values.md](large-values.md). Log entries and replies to tools still do.

## What remains

The first two items are the starting point of the last section of [large-results.md](large-results.md).

- A 1.1 GB map as 3 × 2 gave the exact result in 41 s on a busy host, 28 s of them after the last task, with 6.8 GiB in
  the largest process.
- A report of 2 × 10^7 numbers (170 MB of JSON) finishes 20 s after its last task. It was not profiled; one thread
  formats it, and every node and the launcher parse the document. With the code of 0.5.0, three nodes store that report
  1.4 s after the last task, and exit after 1.9 s (one run).
- A joiner answers no ping before it has its first view. If a round's input takes longer than a lease to arrive, the
  joiner is evicted and joins again. This follows from the code and was not run.
