# A paused node holds every round (open)

**Problem.** With one node of 16 paused for 1.5 s of every 3 s, the healthy ones keep 55% of their work in a search of short rounds. The goal is 85%. A round needs four things from the paused node:
its tasks, its acknowledgements as a backup, its part of the tree, and, if it coordinates, the next view.

**The plan** was to take over its task shard after 0.3 s of silence, without an eviction. That needs a new kind of member, which is outside the tree, the waves and the placement, and gets a new task shard when it answers.

**A bound on the gain.** An eviction takes all four things from the node in one view, so no takeover is faster. The commit "Prototype the early eviction of a node that holds a round" has 21 lines: idle nodes
report their silent neighbors, the voters probe them, and the coordinator evicts one whose shards keep two other replicas. 1,000 random seeds pass with it.

All figures are **simulated**, with three seeds each. A round takes 241 ms without pauses. The share counts only the healthy nodes, as the goal does.

```sh
lifeline-simulator study --nodes 16 --workers 1 --rounds 300 --no-record --tasks 2000 --task-duration-us 1840 --schedule FILE
# FILE: 4s pause 1 random for=1500ms every=3s
```

| Silence before the report | A random node: ms for a round; share | The coordinator: ms; share | Evictions |
|---|---|---|---|
| The lease: **kept** | 483 to 493; 0.51 | 485 to 506; 0.50 | None |
| 300 ms | 303 to 308; 0.82 | 347 to 361; 0.71 | One for each pause |
| 62 ms | 294 to 301; 0.84 | 349 to 361; 0.70 | One for each pause |

A shorter silence hardly helps, probably since a neighbor is pinged only every 333 ms and the voters' probes follow. A silent coordinator has a successor only after 750 ms.

**Decision.** Nothing changes.

- Even the bound misses the goal. Meeting it needs faster pings and a faster takeover in short rounds, which overload would trigger too.
- An eviction after 0.3 s breaks the promise that a pause shorter than the lease costs no membership. It also drops the node's running tasks, however long they are.
- A takeover without an eviction drops those tasks too, and changes which members a wave must ask. That needs a new model of the end of a phase, and was not built.

Nodes that fall silent in turn at the end of a job have the same cause, and remain a known issue. A takeover would shorten each delay, but not bound their sum. Only an end without the confirming wave would let
a node fall silent after its last report ([round-latency.md](round-latency.md#what-remains)).
