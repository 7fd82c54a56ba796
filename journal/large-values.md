# Large values travel outside the view

## The problem

Problems, rounds and results of any size were fields of views, so every layer that moves a view had a second mode: Paxos proposed a
large delta to a bare majority and then sent a `Decision`, the view log tracked large transfers, a joiner downloaded pieces with
three interacting timeouts, and a notice announced a large acceptance. Replies of the result collector and chunks of constants were
sent again on a timer. Each mode guessed a bandwidth of 10 MB/s. A join with a problem of 8 MB failed at 200 kB/s, because timeouts
repeated pieces of up to 1 MiB that were still in transit. Every node received every result, and with a slow `fsync` each wrote its own
`result.json`.

## One transfer

A value above 4 KiB has an id: its size and a chained 64-bit hash of its 32 KiB pieces. A process keeps one buffer for each id, for as long as
anything refers to it, so the coordinator, the root shard's replica and the workers of one node share their bytes.

| Option | Verdict |
|---|---|
| A stateless source; the receiver asks for ranges | On paper: a parent that is still downloading must remember requests anyway, and the receiver needs its own go-back-N. |
| Holders offer the value to their neighbors | On paper: an offer overtakes the view that names the value, so requests are needed as well. |
| **The receiver's request opens a `SendWindow` at the source** | Built. The log's window is reused unchanged, and a joiner needs no view. |

A timeout only probes. The source answers on the control lane with its piece count, which tells a slow source from a silent one, and breaks
cycles: of two nodes that wait for each other, at most one is ahead. One backoff remains. Replacing a source repeats at most one window, so the
timeout doubles with each replacement of a source that had made progress.

Users of the transfer: the problem, the input of a phase, the final result, the parts of the result collector, and the chunks of constants.
Replies to tools are still single messages, since a tool is not a protocol process and nothing repeats them.

## Who holds a round or a result (R23)

| Option | Verdict |
|---|---|
| The root shard's primary computes the output | On paper: a result that fits in a wave reaches the coordinator, which learns only from `report` that the output is large. `report` would run twice, and it may take any time. |
| **The coordinator computes it, and the root's primary pulls and commits it** | Built. The pull and the commit are pipelined. |

Two coordinators can produce different bytes for one output, since the order of map entries and floating-point sums differ, and Paxos may adopt
either proposal. So the root shard keeps every complete candidate until a view has chosen. A snapshot needs nothing new: the manifest has the id,
and the root shard's capture has the bytes.

The input of a set-up phase is the whole result of the round, and one worker reads it. It now goes only to the node that holds that task.

A joiner waits for the problem and for the first input that it hears of. Waiting for each later input would never end if phases are shorter than a
download; the old code counted four attempts and then sent the input with the acceptance.

## Who writes the result (R24)

| Option | Verdict |
|---|---|
| Timers by rank (before) | Any timeout is too short for some disk. |
| A lock or a heartbeat file | On paper: a paused writer keeps a lock forever, and a heartbeat is as slow as the disk. |
| Write before the final view, so that evictions choose the next writer | On paper: a failed job must stop its tasks at once, so "ended" would split into two states in every layer. |
| A chain over all members | On paper: with a full disk, node k must find k - 1 predecessors gone, one after the other. |
| **Seven ranked writers, and then the tree, by the failure detector** | Built. |

A writer whose disk hangs while its network works would block the end forever, which the timers did not. So a write counts as failed after the
recovery timeout plus 100 ns per byte. When writes fail, each node stays until its neighbors have the result, so every node can still print it.

If some member has a private directory, all members fetch the result down the tree. A tree of only those members would need new connections
for every result above 4 KiB.

## Wrong guesses

- I gave the random simulation unshared inputs in phases of many tasks. Nodes without the input never stole, and the liveness checker said so.
  An input may be unshared only if its phase has one task.
- I took a refused connection for the exit of a writer. The failure detector no longer does, because a firewall refuses too, so the takeover waited a lease.
  A wrong guess here only adds a writer, so the handover accepts a refusal.

## Measured

- A problem of 8 MB behind 200 kB/s (`tc tbf`, MTU 1500, `--join-timeout-s 10`): the join took 43 s and 8.7 MB of packets, one run.
- A job that version 0.1.0 had suspended in a round of 3 MB resumed to the sequential result, one run.
- The cost: an output above 4 KiB needs a commit before its view. 200 rounds with results of up to 16 kB, as 4 × 1 at load 86, took 0.58, 0.64 and 0.99 s, against 0.56,
  0.45 and 0.60 s for version 0.1.0. Other changes of the same version are included.

## Accepting `result.json` unread

Quiet nodes took any file that appeared after the end, and was at least as large as the result, for the result. They then exited, and with the writer's crash the result was lost. An intact result of another job
ended a running job too. Reading the whole file on 2,000 nodes is what the size check had avoided, and a confirmation from the writer is lost when it exits. So a node reads the members after the result, at the offset that the
view implies. They hold the time of the last task in nanoseconds, which only a document made from this view has. Any other file is read completely, and counts only if it is intact and has the fingerprints of `job.json`.
