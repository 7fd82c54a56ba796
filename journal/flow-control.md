# Flow control

**Problem.** A closure on 64 nodes, each with 5 MB/s, 1,200 packets/s and queues of 100 ms, evicted 292 nodes and had no result after 80 s. Each stream had
its own window and probe timer, so their sum grew with the node count.

[A budget of packets](packet-budget.md) has since replaced the pacing that this entry describes.

**Roofline.** A key costs 64 bytes: four records, and two backups each of its partition and its task shard. 500,000 keys per node take 6.4 s, and each packet
0.83 ms more. Plain TCP needs 10.8 s. The chosen design sends about 12,700 packets per node, so its links are busy for 18 s. Packets are the bottleneck.

All figures are single runs on one loaded host with ten CPUs. Each row adds to the previous ones.

| Change | Seconds | Evictions | Packets per node | What the counters by message type showed next |
|---|---|---|---|---|
| One window for each node | over 30 | 173 | | Link tests were 98% of one node's bytes |
| No link tests, a late pool, streams for each partition (not measured apart) | 37.8 | 1 | 20,800 | Size reports moved partitions, and caused seven views per second |
| No moves by size, and no chain of views | over 32 | 1 | 18,200 | The busiest link had 30 s of work, and the mean 23 s |
| Task shards balanced, partitions on their backups, separate turns for log entries | 22.6 | 0 | 12,600 | With a queue of 1,000 packets, one node's queue still overflowed |
| Pacing for hot spots, slower probes, the new failure detector | 28.7 | 0 | 13,000 | The window stayed at its minimum of 64 KiB |
| A minimum of 128 KiB, more turns for log entries | 25.0 | 0 | 15,000 | Small flights filled the start and the end |
| A target of 40 ms, fewer small flights, no kept records under congestion (chosen) | 22.3 | 0 | 12,700 | |

With a million keys per node and the long queue, the fifth row finished in 43.5 s without an eviction. The fourth had four evictions, and no result in 80 s.

**Design.** The window is in the protocol layers, not the transport, so the simulator runs it. Acknowledgements travel in every header. The delay is the round
trip above the peer's minimum, so a long latency does not shrink the window. That minimum never expires: a route that becomes longer looks congested.

## What failed

| Attempt | Result |
|---|---|
| A target of 10 ms and a minimum of 32 KiB | No gain: one node's link was the bottleneck |
| CUBIC instead of BBR | 34.7 s and one eviction, against over 45 s and four; not pursued, since the hot spot remained |
| A piece of 256 KiB counts in full | Two scenarios of rescue copies lost a shard. They pass with a limit of half the window for one message, and the larger minimum. |
| Backoff for all probes | Slower repair of lost log entries. Only streams whose receipts wait for a commit back off. |
| A timeout without an upper limit | After an outage, a node sent no bulk message for over 4 s (simulated) |
| Partitions on other backups than their node's task shard | 23.1 s, but 8,600 drops instead of 500, and five of six leavers missed their notice |
| The same, with 12 chunks in advance instead of 68 | 26.7 s, and two of six leavers missed their notice |

## Leavers

With 32 nodes on those links, 8 got their notice at the peak. Single runs on a loaded host:

| Change | Exits |
|---|---|
| Keys yield to the senders of large copies | One missed the notice; the others took 8.4 to 9.5 s. |
| All keys, insertions and releases pause for any leaver's copy | Two missed it; 7.6 to 9.3 s. Log entries of 1.3 s were already queued, and task shards of up to 10 MB showed as empty. |
| They pause only while a shard has fewer than two staying replicas. Uncommitted insertions are bounded, task shards show their size from 1 MiB, and R52's exit needs no large copy (chosen; not measured apart) | One of 23 missed it in three runs; 5.9 to 9.5 s. All its copies were waiting for more urgent ones, which R52's exit does not cover. |

The bound on uncommitted insertions (commit cb4cdf8) was removed again: a closure with two of 24 links at 30% took 25.7 s with it, and 20.4 s without. R52's exit now covers waiting copies, and
none of 15 leavers then missed its notice.

A pause for third copies is a loss: with 10 of 20 nodes leaving at 50 MB/s, it lasted 7.5 s, and the ordered copies left most links idle.

**Open.** Task shards of 5 MB on links of 2 MB/s (**simulated**): when five of 16 nodes left, one shard had no staying replica, and its copy missed the notice in three of three seeds. Its receiver was also
draining two retiring shards, which does not yield.

## A hot spot with a full queue

Five of 72 nodes got 40% of that link. They were evicted 16 times for broken links. `ss` showed connections to them with a backoff of 3 or 4, and 80% retransmitted bytes: small packets kept the
queue too full for a segment of 60 kB. Each row adds to the previous ones, and ran once on a loaded host.

| Change | Evictions | Seconds |
|---|---|---|
| None | 16 | 96 |
| Pacing that shrinks only without a queue, by bytes, and with smaller bursts | 18 | 94 |
| The confirmation uses the witnesses' round trips, which do not expire in between | 11 | 104 |
| An acknowledgement that comes with data no longer hides a stalled connection, so it is dialed again | 0 | Unfinished at 100 |
| The pacing as before (chosen), half as many keys, and no bound on insertions | 0 | 65 |

I expected the pacing to be the cure, and it was a regression: commit 74871ec has it. Scheduling delays doubled an interval, and it rarely shrank again. On 25 machines a closure took 23.3 s instead of 8.3, and
on 200 it did not finish in 55 s instead of 25. With 24 nodes on links of 50 MB/s, simultaneous runs on one host took 11.5 s before it, 17.9 s with it, and 10.9 s after its removal.

## The scenario of leavers lost its premise

The simulated links were limited only from 1.1 s on, and the keys start at 1 s. With faster pacing, the closure passed through that gap, and ended before the notices. The
scenario now limits the links from the start. Its leavers then exit only at 95% of their notice, with their copies incomplete. With 15,000 keys and the old set-up, both leavers
of one seed in three missed the notice, with task shards of 4.5 MB on links of 2 MB/s. That belongs to the known issue of leaves on saturated links.
