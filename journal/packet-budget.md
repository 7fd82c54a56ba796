# A budget of packets instead of pacing

**Problem.** On 500 one-core machines, a packet costs about 290 µs of CPU time, as much as 7 kB of payload. A closure of 10^6 keys per node took 32.3 s against a limit of 4.3 s.
Half of the machines sent nearly empty packets for 18 s, and then all waited 12 s for a pacing timer. The bundle interval applied to each hop, so 45 hops could send more packets than a machine can.
A busy thread also took its own delay for a queue in the network.

## Design

| Resource | Control | Signal |
|---|---|---|
| Bytes in the node's link | The congestion window, as before | The round trip, without the time for which the peer held the acknowledgement, and without the lateness of both threads |
| Packets of the node, above 64 members | A token bucket: four bursts that are not full in each round trip, and 32 after a pause | The lower quartile of the round trips, *with* the threads' delays, since fewer packets shorten those |
| Bytes for a hot spot | One burst for each acknowledgement | Its latest round trip |
| Packets for a hot spot | Its small bundles are three round trips apart, and at most 100 ms | The same |

A hot spot's limits end with its first prompt acknowledgement. A burst that waits for its turn also leaves with any other packet for its peer.

## Options

| Option | Verdict |
|---|---|
| The receiver grants credit | Not built. A receiver cannot see the queue before its link, so it would need the senders' delays anyway. A grant is a further packet on the link that is short of packets, and a large message would wait a round trip for it. |
| A cap of 80 ms on the pacing interval | On 300 machines, 19.5 and 21.7 s instead of over 34 s. The packets stay empty. |
| A fixed budget, or a bundle every 50 ms | 16.4 s with that cap. It would add 200 ms to each relayed call on a network whose packets cost 5 µs. |
| Kernel timestamps for the threads' delays | Not built. They would also subtract a real backlog in the socket, so the window of a slow receiver would grow without a limit. |
| **The lateness of a poll that is requested every 10 ms** | Chosen. A backlog of several polls still counts, and the simulator runs it. |
| Classify messages by size alone | Streams probe only when nothing is in transit, so their small messages need acknowledgements too. One list of streams remains. |

## Measurements

Closures of 10^6 keys per node on two clusters of 300 one-core machines. Each figure is one run, in seconds from the start of the processes, of which the joins take about 1.4 s. Every result was exact, and no node was evicted.
4558818 had no result after 34 s in two runs on a third cluster.

| Cluster | Variant | Seconds | Packets per node and second |
|---|---|---|---|
| 1 | The design above | 9.2 | 2,001 |
| 1 | 16 bursts per round trip instead of 4 | 9.1 | 2,150 |
| 1 | Acknowledgements wait 94 ms instead of 30 | 8.7 | 2,065 |
| 1 | That, and 2 bursts per round trip | 9.6 | 1,795 |
| 1 | Small flights of keys at least 180 ms apart instead of 24 | 7.4 | 1,936 |
| 2 | The design above | 10.3 | 1,868 |
| 2 | With the one-way delay | Over 13 | 1,668 |
| 2 | And group commit of partitions (chosen) | 9.9; over 13 | 1,754; 1,555 |
| 2 | Both, with groups 50 ms apart instead of 20 | Over 13 | 1,624 |
| 2 | Both, with small flights 180 ms apart | 11.9 | 1,820 |
| 2 | Both, with 2 bursts per round trip, and bundles 8 round trips apart | Over 13 | 1,230 |
| 2 | Both, with Zipf keys | 18.5 | 1,790 |

The runs precede the last two changes of the next section.

**The slowest machine decides a run, so these times rank no variant.** On the second cluster the median node had sent 95% of its keys after 7 s. In both long runs that I traced, one machine lost over a third of its time
to the hypervisor, was never idle, and sent 1 to 4 MB/s while the others had sent 30. The budget was not measured apart from the removal of the timer. One that is four times as large changes little, so most of the gain is probably the timer's.

**Roofline.** Two seconds of one run had 34 MB and 2,025 packets at 90% of the CPU, and 1.7 MB and 2,850 packets at 77%. So a sent packet costs 260 µs, including the received one, and a byte only 11 ns.
A node's 105 MB take 1.2 s, and its 14,000 to 18,000 packets 3.6 to 4.7 s. I had assumed 40 ns for a byte. The nodes made 16,800 writes for 18,000 packets, so TCP adds few acknowledgements of its own.

## Further changes

| Evidence | Change | Its own gain |
|---|---|---|
| The slowest nodes had 10 MB queued at the minimum window, some with a fifth of their CPU idle. Their acknowledgements waited behind the traffic toward them. | The window follows twice the delay on the way to the peer, from the peer's timestamps, within an eighth of the round trip's excess and all of it. | None that I could measure. The slow machines of the second cluster had no idle time, and their windows still fell to 128 to 640 KiB. |
| Appends and their replies were 10,000 to 12,000 of a node's messages. | The partitions of a node start small insertions together, up to 20 ms apart. | 3,400 appends instead of 6,100, and 14,300 writes instead of 18,200 |
| A table's tasks waited for the first machine, which has two nodes and the coordinator, also as a relay. | An origin takes the other corner of the grid if its relay is slow or on the coordinator's host. | Not measured on the machines. In the simulator, such a node relays under a fifth of its former share, and a table search on 100 nodes with brief stalls took 3.55 s instead of 3.81 s (one seed). |
| With 5 of 72 links at 40% of 5 MB/s and 1,200 packets/s, each slow node answered about 140 probes a second, on a link of 480 packets/s. Pacing had damped them. | A stream probes a slow peer for a commit every 2 s instead of every 0.5 s. | 68 s instead of over 80 and over 120. The old code took 86 s and over 80. Single runs on a loaded host, without an eviction. |

The closure on 64 equal links of that kind took 25.3 s on that host, without an eviction.

## Wrong guesses

- **An acknowledgement should wait as long as possible.** After 40 ms TCP sends its own, and then another for ours. So it waits 30 ms, which also sets a floor of one packet for each busy link in 60 ms.
- **Round trips warn of a CPU shortage.** They stay near 3 ms until the CPU is about 90% busy. In the tail of a closure, the budget therefore allows 1,600 bursts a second, and fast nodes spend it on nearly empty packets.

## Open

- A slow node keeps its partitions and its backups, which are about three quarters of its bytes. That is what stands between these runs and twice the limit.
- Small control messages, such as the replies to appends and steal requests, are outside the budget.
- A relay sends no back pressure to origins. It drops messages beyond 8 MiB for one destination.
- The longest interval between the probes of a silent peer still grows with the members, from 125 ms to 1 s. Only a lost message waits for it.
