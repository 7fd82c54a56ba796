# A repeated task undoes a client's update

## Problem

A task lowers a register to 3. A client reads 3 and writes 100. The task's node crashes before its checkpoint, and the repeated task lowers
the value again. One tolerated crash has overwritten an acknowledged write. `update_max` and a user's idempotent operation have the same fault.
Records, tables and `create` do not: no client can make their repetition take effect.

## Options

| Option | Verdict |
|---|---|
| Wait while the object has a provisional mark | Unsound. The mark covers only the current value, so a stronger committed update hides a weaker one that will be repeated ([model](output-commit-model.md)). |
| Decide by the pair of operations | `fetch_add(1)` would wait behind every `update_max`, although no repetition undoes it. A user's operations have no such table. |
| List the uncommitted updates, and apply each to the client's result | Chosen. One rule covers all types, and refuses only what a repetition would change. |
| Hold the request at the home | A session's batches are ordered, so other objects would wait too. The timeout would need an entry of its own. |
| Refuse it, and let the client retry | Chosen. Each refusal is a committed, logged result without effect, so the last one is the error at the timeout. |

## Design

The home lists each task update that changes an object, and the task confirms it with its checkpoint. A repeated task makes an equal update, and so confirms the entry of its lost execution. The
end of the round discards the rest. The list has 4 KiB. Further updates are only counted, with the extreme operand for a register, so after their rollback a client waits for the end of the round.

A client's later calls on the object are already in transit when one is refused. The home refuses them until a `resume_calls`. It remembers the client by a random id, because
a split or a restart changes its session.

## Open: updates without effect

An update that changes nothing is not listed, but its repetition can follow a client's write. The object's own history stays correct, with the update placed after the write. A client can
notice only through another object. Listing such updates needs two things that are not built: one entry for each checkpoint instead of each call, and the
proposer in each entry, so that the commit of one of many equal updates releases only those that were rolled back.

## Starvation by large results

An update with a large result is refused while a shard keeps 32 MiB of results, and its client polls. Busy clients freed and took that memory in one
batch, so 320 of 320 later updates preceded a waiting one. Reserving the freed memory for the oldest waiter made the busy clients wait for its next poll, or for the expiry of a killed one.
Instead the oldest waiter may exceed the limit once it has been overtaken. That costs the memory of one result, and delays nobody.
