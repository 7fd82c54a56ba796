# Reports through the tree

## Problem

On 1,000 one-core machines, 333 joiners needed up to 3.1 s and 333 leavers up to 10 s. The event logs of a leave of 167 nodes show 34
views, and almost no exit in the first 2 s. The protocol needs two or three views: mark; promote, drop and remove; replace voters.

The first guess was that the sequence of views was too long. It was not. The requests trickled in, because each of about 600 reporters
(leavers, and primaries that ask for promotions) first opened a TLS connection to the coordinator, at about 12 packets of 250 µs each.
When the voters changed, all of them connected again to the new coordinator, which decided nothing for 1.1 s.

## A model that shows it

The simulator had predicted 26 ms for such a leave, since messages were free. It now charges CPU time per message and per handshake.

| Model | Result with the old protocol, 667 to 1,000 nodes |
|---|---|
| Every message queued singly, on a fifth of a core | Collapse during start-up: retries arrived faster than they were served. The real system did not do that. |
| Messages of one connection share a packet while an earlier one is queued; 0.3 or 0.5 of a core | The coordinator is evicted in the first burst. Too harsh: the packets' cost is paid by the kernel and the tunnel, not by the network thread. |
| The same with a whole core and 500 µs | Joiners 2.6 s, leavers 3.4 s (p99) |
| With 700 µs | Joiners 4.1 s, leavers 5.1 s; efficiency 92.2%. Measured: 2.9 s, 7.6 s and 90.3%. |

An exchange is three packets at each end (request, reply, TCP acknowledgement), so 250 µs per packet gives 750 µs per message.

## Options

All figures are simulated: `study --nodes 667 --workers 4 --cores 1 --delay-us 700 --message-cpu-us 700` with `thousand_machines.txt`.

| Option | Joiners busy, p50 and p99, ms | Notice to exit, p50 and p99, ms | Efficiency | Peak connections of a voter (at 500 µs) |
|---|---|---|---|---|
| Reports go to the coordinator | 3,841; 4,082 | 4,174; 5,136 | 92.2% | 674 |
| Reports go up the tree, merged | 165; 329 | 385; 587 | 94.5% | 30 |
| And leavers are leaves under a primary that they back up | 165; 321 | 356; 586 | 94.6% | |

The second change gains little in the model. It is kept because a leaver's index in the old tree order changed in each view of a burst, and
every change made it and its new parent connect.

Not built:

- *Fall back to the coordinator after a timeout.* A slow coordinator makes every report time out, which restores the connection storm when
  it hurts most. Instead each relay bypasses its own parent when that is silent, and the last one watches the coordinator.
- *Let a leaver exit without the view that removes it.* That view is the one that drops it from its last set, so nothing is saved.
- *The tree at every size.* Up to 32 members, connections are no problem, and the direct path does not depend on any ancestor. Half of the
  random seeds set that limit to 0.

## Bounds

Bounds were flooded over the hypercube: 2 log N messages per node, mostly on connections that had closed for idleness. Over the tree they
cost two. `bound-echo` on 256 processes and 16 cores, three alternating runs: a median echo of 15.2 to 16.0 ms before and 5.3 to 6.2 ms after.
The repair message, once a second, still goes to a random hypercube neighbor, which bypasses a silent node in the tree.

## A blind spot of the checker

With the new contacts, one seed failed `conservation`. A sole voter had committed a transfer, decided the view that dropped it from that
shard, and deleted its replica, all in one step, so the checker never saw the commit. The new primary held the entry. The checker now reads
all replicas before every view, not only before the end of a phase.
