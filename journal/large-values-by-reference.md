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

The heavy tests of `test_large_data.py` end with the exact result and no eviction, in 4 to 14 s each, on a host with a load of about 75 on 32 cores (one run each).
