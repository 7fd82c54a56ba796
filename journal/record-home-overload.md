# Rounds on 500 machines: the overloaded home of a record

**Problem.** On 500 one-core machines under churn, a round of `round-search` took 2 s, and one did not end for 13 s, while the CPUs were idle and views were decided promptly. The tunnel of those machines delays
the first packet to a new peer, by up to seconds.

**Evidence.** In each round one node had 400 to 550 connections and sent thousands of pongs: the home of that round's record. The stall began when such a node was overloaded, and ended when it left.
The simulator shows both effects:

```sh
lifeline-simulator study --nodes 333 --workers 4 --cores 1 --rounds 8 --tasks 100000 --delay-us 1000 --message-cpu-us 250 --schedule FILE
# FILE: 5s churn every=5s
```

| Cause | Change |
|---|---|
| Proposals take two hops to spare the home a connection from each member. But once one was 125 ms late, its sender watched all three replicas (R4, R282). The handshakes overloaded them, and views then replaced them. | A node whose calls are only relayed calls on records watches no replica. Each hop's sender watches its link, and no task waits for those calls. |
| Bundles are paced like keys. Each late acknowledgement doubled the interval, also for bursts that were in transit together, up to 40 ms for each member. A paced link is neither probed nor bypassed. | Only a burst that was sent after the latest change adapts the interval. |

| **Simulated**, one seed, by the CPU time of a message | A round at 250 µs | At 400 µs | At 600 µs | Longest pacing interval at 400 µs |
|---|---|---|---|---|
| Before | 1,832 ms | 3,262 ms | Over 3 s | 16.7 s |
| One change of the interval for each stall | 1,791 ms | 3,228 ms | A false straggler | 0.74 s |
| **And no watch by proposers** | 345 ms | 781 ms | 1,208 ms | Not recorded |

With 30 rounds, three seeds take 319 to 322 ms for each. The logs of the real run have no pacing intervals, so that cause of its 13 s is inferred.

**Only above 64 members.** Below that the interval stays under 2.6 s, and the rule's effect on closures over slow links is unmeasured. Applied to all jobs, it changed one scenario, the expected failure
`HandoverOrder.WritesOnLinksOf4MegabytesPerSecondLoseNoShard`: no shard was lost, but three leavers were killed at their deadline.

**Cost.** In a job of over 64 members, a silent replica of a record is no longer replaced before its eviction, unless a task waits for its shard.

**Wrong guess.** The home's 1,000 rejections suggested a node with an old view. They are probably the requests that it held when a view moved its shard.

**Open.** The home committed a proposal and a confirmation of every member until [R109](round-latency.md#sparing-the-records-home). The pings of blocking callers were removed [later](slow-shards.md).
