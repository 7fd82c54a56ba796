# The network thread holds large values by reference

## The problem

Four kinds of large data [evicted node after node](bugs/large-data-evicts-nodes.md). A profile of the case with eight tasks had 45% of the network threads' time in the encoder of chunks.
Messages already held a value of 1 MiB or more as a splice ([large-messages.md](large-messages.md)), but log entries, outbox payloads, relayed messages and captures were flat bytes.

## Options

| Option | Verdict |
|---|---|
| A size check for each source, and a byte budget for thieves | On paper. It refuses valid programs, such as a task that emits a gigabyte, and one value at the limit still takes half a lease for each copy. |
| Stage solutions in parts, and cut chunks and key records into fragments | On paper. Three mechanisms and a new snapshot format, and a receiver must still join the fragments. |
| **Splices in entries, payloads and pieces** | Built. `SplicedBytes` is encoded like the bytes that it stands for, so no message and no file changes, and the simulator's seeds stay the same. |

The transport already sends a splice in place, and assembles a message in steps, into one buffer whose slices the decoder returns. Two consumers need contiguous bytes without a transport:
a channel to a shard on the same node, and the snapshot writer. Both join the splices on the thread pool. A released key record gets its two bytes of chunk header in front of a splice.

What remains linear on the network thread is the hash of a stored piece or of a key after a split, and the release of a buffer.

## Results

Each case ran once, under a load of 40 to 110 on 32 cores. The earlier outcomes are the tester's, on 4558818.

| Case | Before | After |
|---|---|---|
| One task emits 1.1 GB; 3 nodes, lease of 1 s | 14 evictions in 75 s, no end | 14 s, no eviction |
| 8 tasks of 75 MB; 5 nodes, lease of 0.5 s | 6 evictions in 40 s, no end | 9 s, no eviction |
| 2 keyed tasks of 256 MiB; the same | 27 evictions in 60 s, no end | The result, no eviction |
| 2 tasks of 1.15 GB with a snapshot every 3 s; 3 nodes | `task_too_large` | 14 s, no stall |
| A leave at a depth of 10^7 in an in-place tree | [Up to 10.7 s](bugs/deep-in-place-leave.md) | Up to 1.4 s |

Two further limits were tried and held. The five holders of a `Constant` of 500 MB left in 3.8 s while twelve joiners fetched it. A client wrote 4.5 GB to one register of a single node: early
snapshots kept each log below 120 MB, and the last value was there after a kill.

The limit on tasks is removed, not raised, since no step on the network thread copies them any more. The heavy tests of `test_large_data.py` repeat the first three cases.
