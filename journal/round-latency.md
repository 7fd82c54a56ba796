# Starting and ending a round in few message delays

**Problem.** On 200 machines, an empty round took 140 ms, and one with 55 ms of work for each worker took 755 ms. Those machines spend 250 µs of CPU time on each packet, and have a round trip of 3 ms.
On one host, release 0.3.0 made 500 rounds 46% slower, and the total of `main_job.sh` hid that.

## What the simulator lacked

A first model with ranges of tasks and no objects gave 412 ms for the 755. `study --rounds` now runs `round-search` task by task, with its record and the read of its set-up code:

```sh
lifeline-simulator study --nodes 200 --workers 1 --rounds 16 --tasks 40000 --delay-us 1000 --message-cpu-us 250
```

| Milliseconds for a round, before any change | 25 nodes, empty | 25, with work | 200, empty | 200, with work |
|---|---|---|---|---|
| Measured | 63 | 263 | 140 | 755 |
| Simulated | 61 | 234 | 89 | 1,061 |
| Simulated with `--no-record` | | 213 | | 345 |

No parameter was fitted. The record was missing, but its announcements, the first guess, are only 3% of the messages. Each round's record has another home. Every node sends it a `watch`, proposals and
confirmations, over a connection that has expired since that home's previous turn. So one node performs 200 handshakes in each round. The simulator now overestimates that by 40%, and
still underestimates an empty round on 200 nodes by a third, for an unknown reason.

## What each change gains

All figures are **simulated**, with one seed each. Differences below 5 ms are noise. The first four rows below "All" remove one change each.

| Milliseconds for a round with work, `--no-record` | 25 nodes | 200 nodes |
|---|---|---|
| Before | 213 | 345 |
| All: scatter, idle reports, six children for each node | 148 | 180 |
| Without the scatter | 195 | 295 |
| Without the idle reports | 153 | 179 |
| Without six children: **chosen** | 156 | 190 |
| All, and an idle node commits at once instead of after two refusals | 149 | 180 |
| All, without further steal attempts after a success | 153 | 193 |
| All, with 4 ms between two reports of a node | 149 | 176 |
| All, with twice the wait for a share | 148 | 180 |

| With the record, on 200 nodes, after those three changes | Milliseconds |
|---|---|
| Direct connections | 859 |
| Only deferred updates take two hops | 917 |
| **Requests for records and their replies too** | 236 |
| The same with twice the interval between bundles | 235 |
| A limit: no node but the root sends `watch` or a proposal | 219 |

| The chosen design, with the record | 25 nodes, empty | 25, with work | 200, empty | 200, with work |
|---|---|---|---|---|
| Milliseconds | 56 | 177 | 88 | 247 |
| Messages, against before | 233; 313 | 3,128; 4,961 | 1,374; 1,979 | 21,399; 67,559 |

- **Scatter.** A split halves a bag, so a node serves its children in the binomial tree one at a time, the largest subtree first. They ask nobody meanwhile. In the first model, registering on all lifelines
  (228 and 428 ms against 220 and 412), a minimum size for splits (222, 432) and running stolen work for a while before a split (204, 404) gained little or nothing.
- **Idle reports (R290)** gain little time in rounds with work, where the first wave ran beside the tasks. An empty round on 25 nodes gains 5 ms. On 200, the relay of its one proposal costs about 7 ms, and takes that gain back.
  They also replace the special case that reused the final counters of the previous phase. `tools/termination_model.py` checks the rule, and finds counterexamples to three weaker ones.
- **Relays** apply only to a node whose calls of the last lease were all for records. A blocked task would wait two more hops, and one node's requests must not overtake each other.
- **Built-in results** are merged on the network thread again. In a prototype, that took a round on 4 × 4 from 15.8 to 13.4 ms (**measured** on five cores). A result with any user code stays off that thread.

Together, a round of `many_rounds` took 6.7, 5.8 and 5.8 ms, against 8.8, 9.2 and 8.5 for release 0.3.0 (**measured** alternately, at a load average of 26 on 32 cores). The goal is 2.6 ms on an idle host.
T3 as 48 × 4 keeps 87.0%, 85.2% and 85.3%, against 84.5%, 86.1% and 84.4% before (**simulated**, three seeds).

## Rejected: six children for each node

It saves 6 ms on 25 nodes and 11 to 15 on 200. The commit "Keep the binomial tree" removes it. The tree also decides who watches whom, and five of six nodes were leaves with one frequent watcher. In
`Overload.SaturatedLinksEvictOnlyTheSilentNode`, a silent node then stayed a member for over 30 s. A wide tree for views and waves alone would avoid that, but needs connections that nothing keeps open.

The new messages changed the draws of another scenario. An evicted node's first view then took 4.5 s on its slow link, probably behind bulk data for its previous id. After an eviction, the view of a small job now takes the control lane.

## Rejected: a limit on the chain of commits

A **simulated** trace of a round with work on 200 nodes shows what follows its last transfer. Each speculative steal in a chain waits three hops for the commit of the previous one (R38), and the longest chains
lasted for about 30 and 70 ms in two rounds, with the idle reports after them. The scatter is such a chain too. It holds provisional updates back, so the first bound spreads only after 50 ms.

The commit "Prototype a limit on the lag of speculative steals" lets a node refuse thieves, except in the scatter, while its chain is older than a limit.

| Milliseconds for a round, **simulated**, mean of two seeds | 25 nodes | 25, `--irregular` | 200 nodes | 200, `--irregular` |
|---|---|---|---|---|
| No limit but R40's: **kept** | 179 | 223 | 247 | 334 |
| A chain of 40 ms | 179 | 224 | 249 | 337 |
| A chain of 20 ms | 179 | 226 | 244 | 373 |
| No split of unconfirmed tasks | 180 | 236 | 238 | 334 |
| The node's own transfer is unconfirmed for 8 ms | 180 | 228 | 249 | 404 |

The strictest limit takes 19 ms from the end of a round on 200 nodes, and its tasks then last 9 to 18 ms longer.

## Where an empty round goes

| **Simulated** on 200 nodes, 92 ms in all | Milliseconds, roughly |
|---|---|
| The confirming wave, of 14 hops, and the view after it | 33 |
| The checkpoint of the one task | 7 |
| The proposal's way to the record's new home and back, with up to four handshakes of relays | 28 |
| The set-up phase: its read; its commit and view | 12; 12 |

Without the record a round takes 52 ms. So the goal of 40 ms needs both an end without the confirming wave and set-up code without a view. Each changes a safety rule, and neither was built.

On one host, a profile of 4 × 4 is flat (**measured** on a loaded host). In empty rounds the kernel has 42% of the CPU time, and no function of the program has 2%. With 1,000 tasks and under `strace`, a round has about 115 socket writes,
300 futex calls and, in the simulator, 294 messages. Of those, 54% are log entries and their acknowledgements, and 11% announce bounds. Only fewer commits would halve that round.

## What remains

The goals on 200 machines are 40 ms for an empty round and 183 ms for one with work. Both are missed.

| Part of the 247 ms | Milliseconds | Idea |
|---|---|---|
| Until the last task | 146, for 55 of work | Halves are uneven unless the node count is a power of two, and the messages of the record preempt the worker. |
| From there to the view | 77 | The confirming wave is needless if equal hashes of uniquely numbered transfers prove a consistent cut. Flushes and key records would need such numbers too. |
| The set-up phase | 24 | Half of it is the read of the record, and the rest its commit and its view. |

A silent node still [holds a round](silent-node-in-rounds.md) until its eviction.
