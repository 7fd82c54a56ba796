# Deferred updates and bounds

## When to flush

A flush can send to all 64 object shards. At every checkpoint that is all-to-all traffic twice a second. Only at the end of a
round, a monitor would see nothing for hours. At first, a busy shard flushed every fourth checkpoint interval or at 4 MiB. An idle
shard must flush for the round to end, but in a deep, narrow tree a node is idle thousands of times a second, so idle
flushes are 10 ms apart. These values come from reasoning, and were not tuned. With 276 µs tasks, 20,000 accumulators and 1%
reads, 8 nodes reach an efficiency of 93% to 96% on an overloaded machine.

A worker's `add` is a probe of a flat table with typed values, and nothing is encoded before a publication: 3.5 to 5.5 ns.

## Where a proposal is kept (R11)

| Option | Problem |
|---|---|
| In the proposing worker's deferred updates, with the node's bound improved at once | A second worker prunes with the bound and publishes first. After a crash, its progress is committed and the witness is gone. |
| The same, with the bound improved only after the commit at the home | Safe, but the node's own workers prune two round trips late. |
| In the node's gateway, which every checkpoint empties after it has collected the progress | None. Chosen. |

The simulator's tasks record the best bound that any committed task used, and their solutions are never found twice. The
record must end up at least as good. A test that drops one proposal shows that this check fails.

Nodes learn a bound by flooding along the lifelines, with the witness, so that a skeleton can copy it into its result without
another phase. A node asks the home only if it needs a record of which no neighbor has told it. On 32 nodes the median delay
is 1.6 to 3.8 ms.

## Packets

`benchmarks/objects/count_packets.sh` with `reference-traffic`, 16 nodes of 4 workers, MTU 1,500. Each figure is the difference of
one run with 700,000 tasks and one with 100,000, per 1,000 tasks. I had expected the reads to dominate.

| Version | Segments | Without reads | kB |
|---|---|---|---|
| 56 bytes per update, one batch per worker | 270 | 190 | 189 |
| Batches combined before replication, 14 bytes per update | 157 | 61 | 49 |

On 16 one-core machines the packed version reached 85.7% without reads, against 92% for a search without objects. So a busy shard
now flushes at every twelfth checkpoint interval (9.6 s) instead of every fourth. That change's gain is not measured by itself.

## The delay of an `add` under churn

With a join or leave every 3 s, reads included an `add` after up to 18 s, against the promised 10 s. All task shards of a node shared one timer, so each flush of a departed
node's shard restarted that of the node's own. The timer now belongs to the own shard, and other shards flush at once. Twelve intervals plus a checkpoint were 10.4 s even
without churn, so a busy shard flushes at every tenth. That is a fifth more flushes; their cost was not measured again. The longest delay is now 9.9 s with leaves. With crashes one of three runs reached 9.9 to 10.9 s.

## Back pressure

Outboxes grew without limit while a home was slow. A shard now does not flush while its outboxes hold 8 MiB, or one of them 64 items, so its updates keep combining. At 4 MiB of
combined updates the workers pause. Pausing on the outboxes alone would also stop a job whose updates combine into a few bytes.
