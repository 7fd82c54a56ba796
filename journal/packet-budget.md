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

No state outlasts the next acknowledgement by more than 100 ms. A burst that waits for its turn also leaves with any other packet for its peer.

## Options

| Option | Verdict |
|---|---|
| The receiver grants credit | Not built. A receiver cannot see the queue before its link, so it would need the senders' delays anyway. A grant is a further packet on the link that is short of packets, and a large message would wait a round trip for it. |
| A cap of 80 ms on the pacing interval | On 300 machines, 19.5 and 21.7 s instead of over 34 s. The packets stay empty. |
| A fixed budget, or a bundle every 50 ms | 16.4 s with that cap. It would add 200 ms to each relayed call on a network whose packets cost 5 µs. |
| Kernel timestamps for the threads' delays | Not built. They would also subtract a real backlog in the socket, so the window of a slow receiver would grow without a limit. |
| **The lateness of a poll that is requested every 10 ms** | Chosen. A backlog of several polls still counts, and the simulator runs it. |
| Classify messages by size alone | Streams probe only when nothing is in transit, so their small messages need acknowledgements too. One list of streams remains. |
