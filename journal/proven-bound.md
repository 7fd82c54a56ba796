# The proven bound

## Problem

A suspended or cancelled branch-and-bound showed no solution and no bound. A bound for the job is the best bound of all pending subtrees, which move between
shards while they are read. It must never exclude the optimum or get worse, cost at most 1%, and leave stored jobs readable.

## Where a subtree's bound comes from

| Option | Outcome |
|---|---|
| A bound in each frame | Not built: a store for each task, and another encoding of stored frames. |
| Decode the chunks when a tool asks | Not built: `get_bound` would run beside the tasks on another thread, which breaks a space with a static work array. |
| A number before each chunk, written by the worker that encodes it | Chosen. |

The number is a `BoundRank`, which the network thread compares without user code. A bound holds for all descendants, so a chunk can always inherit the bound of the
chunk that its worker loaded. Tightening is therefore optional, and a budget limits it to 0.6% of a thread's time, however slow `get_proven_bound` is. Deep frames get a smaller
budget, since they are encoded often and rarely determine the job's bound. Nothing was added to the loop over tasks: `golomb_ruler sequential 10` went from 419 to 414 million instructions.

A gap, a target and an objective limit prune subtrees that may hold the optimum, and a space that receives the threshold prunes without telling the skeleton. So each batch adds
the tighter of its threshold and its chunk's bound to the result, whether or not it has pruned. The price is that `--gap` rarely reports a smaller gap than requested.

## Collecting it

An exhaustive model with three shards showed that one wave over chunks and outboxes misses a chunk that moves from an unvisited shard to a visited one. Its repair was that
a shard reports all that it has held since its previous answer, and that a new primary answers "unbounded" once. That report is a whole interval old, and does not cover views that cancel a wave.

Two consecutive waves in one epoch need no special case, because primaries change only with the epoch. The first makes each shard start a record of what its outboxes hold, and
the second reads that record, the chunks and the result. A chunk that the second wave sees in no shard was sent before its sender answered and received after the first wave
had ended, so it is in the record. A moving result voids the pair. Speculative steals need nothing, since no committed state depends on them.
Without the record, 20 of 300 random simulations fail; with it, 3,200 pass.

To keep the bound from getting worse when the initiator crashes, the first design sent each bound to all members before showing it. That is unnecessary: bounds are inherited, so they
only improve in committed state. A shard therefore answers only once what it has read is committed. It first waited for a moment without any uncommitted entry, which a shard with a
best-first queue did not have for 12 s.

States that wait at their keys are in no chunk. A space with keys has only the root's bound. Counting spawned and visited states by bound fails, because a partition drops
duplicates without user code. A bound in each record would change the stored records and the flights, and is not built.

A suspended run ended as soon as its snapshot was saved, so the last report could precede the snapshot. The waves now carry the epoch of the latest report, and the
coordinator waits for one that follows the snapshot's start, for at most 250 ms. Making the coordinator the initiator would have had two nodes write one file.

A witness above 4 MiB used to stop all reports. A report now keeps its value and drops the witness.

## Proposals

The tool has no code of the search, so a member evaluates a witness. A witness from a file can crash `evaluate_witness`, by an index out of range, and the tool would then
offer it to every member in turn. So the member forks. The tool then updates the record `incumbent` as any client would, which makes the proposal durable without a new protocol.

## Limits

A depth-first search keeps children of the root pending until late, so its bound improves late. A [best-first order](best-first.md) is the remedy.
