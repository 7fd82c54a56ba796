# The first tasks of a joiner (open)

**Problem.** The scatter at a phase's start does not reach nodes that join later, and in a short branch-and-bound that is nearly all of them. A joiner registered on all its lifelines at once, and each answered with a third of its
tasks. After a join of 175 nodes to 25, each node sent 600 messages a second for 100 ms, six times its later rate, and was busy for 56% of that time.

All figures are **simulated** times of the whole job in milliseconds: the mean of six seeds, and its standard error. The commit "Prototype three ways to give joiners their first tasks" has the variants.
The first three columns use `study --tree T1 --workers 1 --delay-us 1000 --message-cpu-us 250`, with tasks of 20, 30 and 20 µs. The last has tasks of 15 µs on the default network.

| A joiner | 175 join 25 | 100 join 100 | 200 start | T3; 24 join 24, with 4 workers each |
|---|---|---|---|---|
| Registers on all lifelines at once: **kept** | 1,261 ± 9 | 1,532 ± 15 | 1,162 ± 9 | 479 ± 1 |
| Awaits half of its parent's tasks, as at a phase's start | 1,236 ± 6 | 1,466 ± 4 | 1,132 ± 15 | 500 ± 1 |
| Registers on one at a time, like any idle node | 1,261 ± 8 | 1,486 ± 8 | 1,120 ± 4 | 478 ± 1 |
| The same, the oldest member first: **the best** | 1,246 ± 9 | 1,476 ± 4 | 1,151 ± 8 | 478 ± 1 |

With 200 joiners on 400 nodes of 32 workers and 25 µs for each message, the efficiency is 95.8% with the first row, 96.5% with the second and 96.6% with the last (one seed).

- **The scatter** is the fastest on a bushy tree, and its joiners are busy 10 ms sooner. But it costs the deep tree 4%, and sends half of a node's tasks to a process that may have exited before its admission.
- **One at a time** deletes a special case, but a joiner in a burst may first ask other joiners, and loses 10 ms on each. Its oldest lifeline is usually its parent in the scatter, so with that order the tasks take the same paths.
- **Half instead of a third** for every lifeline request gained nothing in three seeds.

A joiner still waits for its admission and its first transfer for about 100 ms on that network, which is most of what it loses.

**Not adopted yet.** The commit "Let a joiner ask one lifeline at a time, the oldest first" has the last row and its scenario, and 1,200 fresh runs of `SilentJoin` pass with it. But every run begins with joins, so it changes what each fixed seed
does. Five then failed, on two versions of the other code, in the eviction of nodes and the replies to clients:

| Scenario or seed | Failure |
|---|---|
| `SaturatedLinks.EvictOnlyTheSilentNode` | The crashed node is still a member after 30 s. Without the change, 12 of 40 seeds failed too. [Fixed since](congestion-and-silence.md#what-failed). |
| `Overload.ClosureOnLimitedLinksFinishesWithoutAnEviction` | A healthy node is evicted. The cause is not traced. Without the change, 40 seeds pass. |
| `PartialPartition.R149ShardsServeWhileTwoRacksLackTheirLink`, 1 of 30 seeds | Three processes that are cut off join again at once after each eviction, through the node that reaches both sides. Their stalls overlap for 11 s. |
| `random --overlaps --seed 247` | While all members but two crashed ones leave, a view releases a shard's only live evicted replica (R98). Its last listed replica has crashed, so the shard is lost. |
| `random --kills --seed-members --seed 98` | A reply waits for 31 s, over four runs, while most snapshots fail on a full disk. |

The gain of 10 to 60 ms for each burst of joins does not justify failing tests. Apply the commit again once those are fixed.
