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

## On 300 machines

A build that logged every message of two rounds gave the times below (**measured**, in ms from the round's first view, as ranges of the two rounds). Each machine has one core and four workers, and 55 ms of work.
The clocks differ by up to 150 ms, so they were aligned by the waves' messages.

| | With the record | `--no-record` |
|---|---|---|
| The median node has the view; has tasks | 7 to 10; 31 to 52 | 7 to 9; 25 to 32 |
| The last task ends | 213 to 231 | 146 to 168 |
| The last shard is idle | 277 to 302 | 179 to 187 |
| The wave starts; the next view | 287 to 312; 312 to 343 | 184 to 192; 205 to 225 |
| The set-up phase | 25 to 33 | 14 to 16 |
| Messages that a node sends; its transfers | 216 to 227; 9 to 10 | 135 to 173; 8 to 10 |
| Mean of all rounds | 351 | 241 |

So the wave, which I had suspected most, takes only 20 to 33 ms, and the record 110. Its home handled over 1,500 messages from 47 peers, most of them on new connections.

| Change | **Simulated** gain, on 300 nodes with one worker, without stalls |
|---|---|
| A parent waits for the next idle report of a child to which it has sent tasks. The root had received 170 reports in a round. | 2.7 reports for each node become 1.0. No time: 183 ms without the record, before and after. |
| A read of set-up code is sent beside its agreement (R223). | The set-up phase: 35 to 26 ms |
| **Only the best proposal goes to the home** (R109) | A round: 303 ms to 227 and 230, with two seeds. Relay bundles: 10 for each node to 0.2 to 3. Announcements: 5 to 10 become 11 to 19. |

The agreement was the 10% that `many_rounds` had lost since 0.4.0. A round there now takes 6.8, 4.3, 3.8, 4.3 and 4.7 ms, against 8.3, 5.3, 4.5, 4.6 and 4.8 before, and 10.9, 7.5, 4.2, 4.7 and 4.6 for 0.4.0
(**measured** alternately, while the load average fell from 31 to 24; the first two repetitions are mostly load).

### Sparing the record's home

| Option | **Simulated** round, ms |
|---|---|
| Unchanged, before the budget of packets | 318 to 330 |
| A limit: only the root sends `watch`; and only the root sends provisional proposals | 325; 291 |
| Drop what the home's announcements make redundant | 328 |
| And let each level of the tree wait 2, 4 or 8 round trips longer | 298, 283, 293 |
| Unchanged, with the budget of packets; with that staggering | 303; 303 |
| And flood the values that task shards have committed, waiting 4 round trips for each level up to 125 ms | 235 |
| **The same with 16, up to 250 ms: chosen** | 230 |
| With 8, and at least 0, 1, 2 or 4 round trips between a node's announcements | 232, 241, 265, 280 |

Staggering alone fails because all nodes become idle at once, knowing only the best of a few early samples. The tree compares all samples over connections that are open already.
Tasks do not prune by those values, since a `read` could then return a worse record than the cached bound.

The cost is that a bound which is found in the first 250 ms of a phase reaches the other nodes up to that much later, in a job of over 64 members. With a round trip of 0.1 ms, the wait is at most 18 ms on 2,000 nodes.

A second cluster of 300 machines lost 7% to 9% of its time to the hypervisor, twice as much as the first. These are single runs of 16 rounds with a prototype, and differences of 40 ms may be noise.

| **Measured** | Round, ms |
|---|---|
| 8e0a7484, before the budget of packets | 417 |
| With the budget, and the first two changes above | 530 |
| And staggering | 452 |
| And the flood, with the shorter wait; with the longer | 412; 422 |
| The shorter, with four times the wait for a share of the scatter | 458 |
| That without further steal attempts after a success | 550 |
| That with steals only when all workers are idle; with both, and one request at a time | 482; 448 |

**The goal of 250 ms on 500 machines is missed.** R109 has only recovered what the run with the budget had lost. In two of six traced rounds the home still received 500 to 800 bundles. The prototype released all of a node's calls
at its deadline, and the final version holds the superseded ones, but that has not run on those machines in a trial.

Stalls stand in the way. The median node is out of tasks after 150 ms, the last after 230 to 460, and chains of commits that wait for a stalled backup add up to 100 ms. A round waits for every node
three times: for its tasks, for its acknowledgements as a backup, and in the wave, where one late node cost 30 to 90 ms. A node is also sent 6 to 10 transfers, where the simulator has 2 to 3, and most hold a few milliseconds of work.

## What remains

These figures precede the previous section. The goals on 200 machines are 40 ms for an empty round and 183 ms for one with work. Both are missed.

| Part of the 247 ms | Milliseconds | Idea |
|---|---|---|
| Until the last task | 146, for 55 of work | Halves are uneven unless the node count is a power of two, and the messages of the record preempt the worker. |
| From there to the view | 77 | The confirming wave is needless if equal hashes of uniquely numbered transfers prove a consistent cut. Flushes and key records would need such numbers too. |
| The set-up phase | 24 | Half of it is the read of the record, and the rest its commit and its view. |

A silent node still [holds a round](silent-node-in-rounds.md) until its eviction.
