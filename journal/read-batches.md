# Reads that share packets

**Problem.** Reference traffic reached 88% on four-core machines, against 96% for a search without objects. Workers waited for objects for only 0.3% of the time; the rest was
preemption. Those machines spend about 250 µs of a core on each packet, and a read is six messages: the request and two term queries, and their answers.
With the pure acknowledgements of connections that are otherwise quiet, that is about nine packets for each 27.6 ms of work, or 8%.

## Options

| Option | Verdict |
|---|---|
| Read leases | Two messages, but safety would depend on a clock. |
| Ask one backup, or a majority | Wrong: any single replica can be the one that survives into the next term. |
| A chain through the backups | Four messages, each with its own acknowledgement: eight packets for nine, by arithmetic. |
| Confirm the view with the voters | Constant for a batch, but every node would talk to every voter. |
| **Hold reads, so that those for one node share a packet** | Chosen. |

blocked-workers.md rejected batches because they lengthen every read. But a spare thread runs in place of a blocked task, so a delay costs nothing while every permit is in use and chunks are
waiting. The batcher checks that every two round trips, and sends at once otherwise. Three limits keep it from doing harm:

- It holds nothing while reads take less than 0.7 ms, since a worker then polls for the reply. The estimate follows the minimum, so a stall does not switch it on.
- A batch waits for 64 latencies, at most 200 ms, or until it has taken half of the spare threads.
- Tasks that wait for a lock which the reader holds look busy, and would make one read per batch. So a batch of fewer than six reads turns holding off for exponentially many reads, up to 1,023.

The gain falls with the node count, since the reads of a batch spread over more peers. Updates are not held: a proposal is urgent, and a claim decides whether there is further work.

## Measurements

One host, with a relay on a TUN device that delays each packet by 1 ms, MTU 1,500. The host was overloaded, so no efficiency was measured.

| 200,000 tasks as 4 × 4, one run each | Packets per 1,000 tasks | Waiting for objects | Publishing |
|---|---|---|---|
| Without reads | 53 | 0.0% | 0.6% |
| Before | 107 | 1.1% | 0.6% |
| With batches | 63 | 2.2% | 2.1% |

So the reads take a fifth of their packets. The price is the last two columns: a held read counts as a stall, during which running threads release their tasks.

That price is real where packets are cheap. In a quieter minute, 4 × 3 reached 93.8% and 95.4% before, and 92.8% and 94.5% with batches, which halved all packets. So batches pay only if a packet costs more than about
50 µs at both ends together. With stalls counted from 300 ms instead of 20, publishing fell by a point and waiting for objects rose by about as much, so that was not changed.

Two runs as 6 × 2 with a crash, a leave and a pause of 3 s passed the program's own check of the accumulators.

The simulator's workers have no spare threads, so it never holds a read, and was not used.
