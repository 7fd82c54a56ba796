# A slow shard is not a silent one

**Problem.** On 500 one-core machines, a search that fills a table of 10^7 entries and reads it twice had no result after 80 s. Its limit is 3 s. Calls that were merely queued made their senders
ping all three replicas and send them hedged reads, so the slowest node got a connection from every member. Without pings and hedges, and with capped pacing and a bundle every 50 ms, 300 machines still took 23.2 s.

## The count

A node runs 312 tasks of 64 calls in each of three rounds, and 64 threads hold one task each. So a round is five waves, and a wave ends with the slowest of its calls. With 64 shards,
the calls of one task pass about 40 primaries and up to 47 relays. Every task therefore meets nearly every slow node, stall, split and move of the job.

| Sequential steps of a wave | Before | After |
|---|---|---|
| Hops of the request and the reply | 4 | 4 |
| Commit of a read's barrier | 2, and up to 20 ms for the group | None for a hit |
| Commit of an insertion | 2 | 2 |
| Opening a session, at first and after each split | 6 | None |
| Nodes that can delay a hit | 2 relays and 3 replicas | 2 relays and the primary |

A packet costs its sender 260 µs. If each hop of a wave were one packet to each peer, a round on 300 machines would take 350 packets, or 0.1 s. A node sends 3,500, because the waves of its threads overlap.

## Silence

| Option | Verdict |
|---|---|
| One node watches a replica, and announces its silence to all | Not built. Of 500 machines about 15 are stalled at any time, so a threshold below 200 ms would broadcast constantly, and a higher one is no faster than the probes. |
| **Callers probe all replicas through the relays, and those watch each other** | Chosen. A stalled shard causes six streams of pings instead of 1,500, and the report of R282 is the same. |
| No hedged reads | A paused primary would stop every task for half a second or more. |
| **Hedged reads go through the relays, to the backups** | Chosen. They need no connection and no packet of their own, and spare the slow primary. So they need no proof of silence, which replaces the planned rule. |
| Only through the relays | Failed `PausedNodeDelaysNoHit`: on a grid of 4 × 4 the two routes often share the paused relay. A lookup that neither replica answers within the hedge delay is now repeated directly. That was 10 to 15 packets of a node's 5,000 in a fill. |

## Measurements

300 machines, 6 × 10^6 entries, one run each, all exact. The two series ran on different clusters, so compare only within one. The first row is from an earlier cluster.

| Build | Job, s | Fill | Reads | Shards at the end |
|---|---|---|---|---|
| 4558818; with the three trial switches | Over 70; 23.2 | | | |
| **First series:** relayed probes, no barriers, no sessions; capped pacing, bundles of 50 ms | 17.2 | 6.3 | 6.2; 4.3 | 249 |
| The same without hedges, and without splits by size | 16.7 | 6.5 | **3.2**; 6.0 | 207 |
| With hedges, without splits by size, and 63 spare threads for each worker | 17.3 | 8.3 | 4.2; 4.0 | 122 |
| **Second series:** the [packet budget](packet-budget.md), split thresholds × 8, and no primary or relay on the coordinator's machine | **11.8** | 5.8 | 2.8; 3.0 | 64 |
| The same with relays on that machine | 12.7 | 5.6 | 3.7; 3.1 | 64 |
| With half the hedge delay | 13.5 | 7.5 | 2.7; 3.1 | 64 |
| With 63 spare threads for each worker | 11.1 | 4.4 | 3.2; 3.1 | 64 |

The second series excluded that machine by a trial patch. No run on machines had exactly the final code, and barriers, sessions and relayed probes were not timed separately.
In the first series a relayed lookup expired after 125 ms, before most replies, so its hedges were nearly useless.

**Splits doubled a round.** The reading round with 64 unchanged shards took 3.2 s, and the next one 6.0 s, in which 143 shards split for their request rate. A sealed or moving shard
stops most tasks of the job, and some shard always was one. A node's requests also doubled, from 4,800 to 10,200. Both thresholds now grow with the members, from 2 MiB at 63 to 16 MiB at 256.
The cost is that 64 primaries serve a table of up to 1 GB, so a large job fetches pages from all three replicas.

**The first machine set the pace.** It ran two nodes and the coordinator, so it was two relays and two primaries. It was idle for 3% of the time, and the mean machine for 55%. A call took 155 ms on average, and a task 580 ms.

**Wrong guess: more threads would remove waves.** With 256 threads the reads were no faster. Started tasks cannot move, so the shares of a round, from the lowest tenth of the nodes to the highest node, spread from 50% to 190% of the mean instead of 80% to 135%. The limit stays at 15.

### Which calls take a relay

The first version relayed every small call of a task. With accumulators, churn and faults on 300 machines, a node makes 22 reads a second, which share no packet:

| `references`, two series | Packets a second | Workers' share of the time | Last task, s | Connections of the median node |
|---|---|---|---|---|
| All calls relayed | 461; 440 | 68%; 62% | 19.4; none by 22 | 64; 60 |
| Rare calls direct | 374; 371 | 70%; 69% | 19.0; 19.6 | 109; 113 |

So calls are direct until half of the threads have one pending, or until their shard stalls. The stall moves only that shard's requests to the relays, and replaces the callers' pings.
This mixed rule ran only in the simulator. The result followed the last task by 0.9 s, and by 2.1 to 2.2 s in the runs in which the pause and the churn of second 20 hit the set-up code.

### Other traffic

**Simulated**, 100 nodes with brief stalls, 250 µs for a message and 40 ns for a byte, one seed. The gains include the packet budget.

| Seconds | Before | After |
|---|---|---|
| 2 × 10^6 entries | 9.1 | 6.9 |
| 5 × 10^5 entries, reads by Zipf's law | 5.6 | 4.8 |
| 2 × 10^5 entries, a task waits for each read | 7.2 | 5.6 |
| 10^5 entries of 2,000 bytes | 12.5 | 10.1 |

On one loaded host, with one node of 16 paused for half of the time, the others kept 1.11 of their work with a table, and 0.93 with linearizable reads. Those are single runs, and the excess over 1 is noise.

## What stands in the way of 6 s

- **The fill starts slowly.** A node had started a quarter of its tasks after 1.75 s, while 60 views admitted the members and moved the backups. It then started 120 a second.
- **Packets.** Over the whole job the machines spent 18% in the network thread, 25% in the kernel and the tunnel, and 12% stalled by the hypervisor. The busiest primaries were idle for only 13% to 23%, which includes the start and the tails.
- **Tails.** Each round ends with 0.5 to 1.5 s in which the last calls wait for a slow node.
- With 500 nodes a primary has 1.7 times that load. The next step is to spread hits over the three replicas.

`references` takes 1.55 times its limit, and its workers wait for objects for under 1% of the time. Packets and the hypervisor take 25%, and most packets are not calls. A longer wait for barriers would save 0.4%, by calculation, and was dropped.
