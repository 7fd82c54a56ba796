# Fewer packets and connections in large jobs

**Problem.** Keys and deferred updates go from every node to every node, and a read went to all three replicas of its shard. On 200 two-core machines (3 ms round trip, 250 µs of CPU for each
packet), each node had 202 connections. A search with references kept 91% of a bushy tree's efficiency, and packets preempted its workers for 6.7% of the time, against 3.0%.

## Roofline for keys (calculated)

A key has four records of 8 bytes and two backups. Flights are full, and packets include receipts and TCP acknowledgements.

| | 200, direct | 200, two hops | 2,000, direct | 2,000, two hops |
|---|---|---|---|---|
| Peers | 199 | 27 | 1,999 | 88 |
| Bytes for each key | 48 | 80 | 48 | 80 |
| Packets for 1,000 keys | 8.8 | 5.8 | 32 | 6.0 |
| µs for each key, at 50 MB/s plus 250 µs for each packet | 3.2 | 3.1 | 9.0 | 3.1 |

So two hops break even at about 200 nodes, and begin above 256.

## Options

| Option | Verdict |
|---|---|
| A relay that combines updates and acknowledges them | Its state would need replication, or a second protocol for exactly-once delivery. |
| **A relay without state, below the streams** | Chosen. The streams already tolerate loss, and do not know the route. |
| A grid by index in the member list | Each leave would shift every later member, and replace its connections. Slots are stable. |
| A fixed delay at the relay | It delays the end of each round. The first message leaves at once instead, and only its successors wait. |
| Two hops for reads | A node makes 36 reads per second, so none would share a packet, and each would cost twice as many. |
| Reads through the primary, each with its own barrier | As many packets as the queries of the backups, and more for the home of a hot object. |
| **The same with group commit** | Chosen above 64 members. The interval is four delivery times, so it is short on a fast network. |
| Handshakes on another thread | Not built. With 88 peers they take 35 ms of a joiner's network thread (calculated), instead of 0.8 s. Bulk encryption already has its threads. |

Flushes that are spread over their period of 4 s would reach a relay one by one, and share nothing. They are aligned to the latest view.

## The tail of a closure

On those machines, 1.2 × 10^9 keys took 24.9 s, but the median node was done after 10 s. Five machines lost about 60% of their CPU time to other tenants. No node took their tasks: a saturated node's
checkpoints wait for their records, so R40 forbids its steals. The same kept one joiner without work for 10 s. Meanwhile the small flights of all idle nodes were half of the slow machines' packets.

A partition now releases its surplus directly to a thief, which needs no checkpoint, and a stream holds a small block until its previous receipt.

## Measurements

Two hops have run only in the simulator's scenarios and random seeds, so their gain is not measured. Simultaneous single runs on one loaded host, against the commit before these changes:

| Closure | Before | After |
|---|---|---|
| 24 nodes, 50 MB/s and 4,000 packets/s | 11.5 s | 10.9 s |
| The same with two links at 30% | 26.3 s | 25.7 s |
| 72 nodes, 20 MB/s and 2,000 packets/s | 15.7 s | 16.0 s |

So the releases to thieves and the held blocks show no gain there.
