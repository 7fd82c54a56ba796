# Batches of table calls in a large job

**Problem.** On 200 two-core machines (3 ms round trip, 250 µs of CPU for each packet), a search that fills two tables of 4 × 10^6 entries and reads each for two rounds had no result after 40 s under churn.
Its workers waited for objects for 80% of the time. The timeline shows no hang: the fills took 16 and 11 s, the first two reading rounds 10 s together, and the run was in its fifth round of six.

| Evidence | Cause |
|---|---|
| For 9 s the founder's machine used 184% of a core, and the others about 20%. | The first task created the pool on the founder alone. Its shards then had to be copied out under the load of all nodes. |
| The mean node sent 10,200 requests of 220 bytes, as many replies, and 8,100 messages of replication. | A task's 64 insertions go to 40 shards or more. A request held about two keys, and had a commit of its own. |
| It sent 2,300 pings and pongs, and 2,100 messages of hedged reads. | A reply took about 400 ms. Hedged reads start after 10 ms, and probes and pings after 125 ms, so the load added to itself. |
| It sent 71 MB of pages, and 9 MB of everything else. | Every miss fetched a page. Each node copied the whole table to read about 1% of it, and so did each joiner. |

## Roofline (calculated)

For 1,000 one-core machines with four workers, and 2 × 10^7 entries. A core handles about 4,000 packets or 25 MB in a second. A node inserts 20,000 entries of a table, and reads 40,000.

| Design | Fill | Both reading rounds |
|---|---|---|
| A request for each call, sent directly | 20,000 × 6 messages: 30 s | 40,000 × 2 messages: 20 s |
| The whole table, 500 MB, on each node | | 20 s, and the same for each joiner |
| Two hops, with 4,096 calls pending | 5 waves × 4 bundles × 32 peers: 0.2 s in packets at best, and 0.6 s in bytes | Twice that |

A task that waits for each read leaves 64 calls pending on its node, for 62 relays, so no route shares its packets. No design runs that workload in under 20 s for each table. The plan therefore uses `--batch-reads`.

## Options

| Option | Verdict |
|---|---|
| Relay all table calls | A task that waits for each call would take up to four bundle intervals for it, 80 ms at 1,000 nodes, and share nothing. |
| **Relay while a node has more pending calls than its threads can start singly** | Chosen, with group commit for relayed updates. The route is reconsidered after half a lease, since an overtaken request must be repeated. |
| A fixed longer timeout for hedged reads and probes | A paused node would then delay all batches for that time. |
| **Four times the mean time in which shards answer** | Chosen above 64 members. A silent shard adds no sample, so it still stands out. |
| Create the pool when all starting nodes have joined, as for keys | Every search with a bound would wait for the last of 1,000 joins. |
| **Create it with one member for each of its 64 shards** | Chosen if more than 64 nodes start. |
| **Page a table in once its remote reads have cost as much as its pages** | Chosen. That costs at most twice the better choice. A relayed read counts as 2 KiB, a direct one as 32 KiB. The count now outlasts a round. |
| Insertions without a session, since they are idempotent | Not built. It would save one round trip for each pair of node and shard. |
| A bundle interval of 8 or 20 ms instead of 2.7 | The fill below took 1.49 and 1.45 s instead of 1.38 s, with 3,200 and 2,200 messages instead of 4,800. Not taken, since it also delays keys and proposals. |

## Measurements

Simulated, one run each, with 125 µs for a message at each end, 20 ns for each byte (60 in a bundle), and a round trip of 3 ms. Each worker keeps 16 tasks of 64 calls pending. The changes were not measured separately.

| Fill from the job's start | Before | After |
|---|---|---|
| 133 nodes with one worker, 10^6 keys | 5.9 s and 22,500 messages for each node; 4 s of that on the founder | 1.4 s and 4,800 |
| The same with 4 × 10^6 keys | | 4.3 s |
| 400 nodes with four workers, 8 × 10^6 keys | | 4.6 s, of which the joins take 1.7 s |

Real processes on one loaded host, in which a preloaded library delays each `send` and `recv`; tasks completed by nodes with one worker:

| Delay | Nodes | Before | After |
|---|---|---|---|
| 1 ms | 66 | 5,000 in 27 s | 34,000 in 26 s |
| 125 µs | 70 | 21,000 in 41 s | 12,000 in 41 s |
| 125 µs | 100 | 64,000 in 32 s | 64,000 in 55 s |

In the last two rows all nodes together got two to seven cores, at a load average above 100, and the delays explain under a fifth of the time. A hop then probably costs a wait for the scheduler,
and a relayed call has four instead of two. So the relay can lose where latency is the limit and packets are not.

**Wrong guess: the run had collapsed.** It needed about 47 s.

## Costs and faults

With paging from the break-even point, 32 workers that read a cold table of 4 × 10^6 entries reach 0.939 and 0.943, and 0.958 with Zipf keys. They had reached 0.93 to 0.95, and 0.97. All are single runs on a loaded host.

70 real nodes ended exactly in 20 s with 10 joins, 10 leaves of at most 0.7 s, and a crash. With 80 nodes, churn every 3 s and about two cores for all of them, 42 leavers missed their notice, and the job lost a shard three times.
The old code was not run in that setting. In the simulator, where each node has a core, 80 nodes with churn every second filled 1.5 × 10^6 keys in 2.1 s, and leaves took up to 0.2 s.

## The start of a pool

A closure on 500 one-core machines created its key partitions at 1.4 s, with two members: the first remote node had joined 0.9 s after the second member, and any pause of 0.6 s counted as the end of the start.
Eight partitions then split on the first machine, whose working node sent 3,700 pieces of copies, and still backed 78 partitions after 28 s. A pause now counts only once half of the initial nodes have joined. The limit of 5 s stays.
