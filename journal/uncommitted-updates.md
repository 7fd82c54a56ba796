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

The home lists each task update, and the task confirms it with its checkpoint. The end of the round discards the rest. The list has 8 KiB. Further updates are only counted, with the extreme
operand for a register, so after their rollback a client waits for the end of the round.

A client's later calls on the object are already in transit when one is refused. The home refuses them until a `resume_calls`. It remembers the client by a random id, because
a split or a restart changes its session.

## Which commit confirms an update

The first version listed only updates with effect, and let any equal update confirm an entry. Both lost writes. `update_min(5)` on the value 3 was repeated after a write of 10. And a
second task with the same operand released the entry of one that still ran.

| Option | Verdict |
|---|---|
| Count equal updates, and let each commit also release one of a rolled-back proposer | Unsound. Many tasks set a flag to 1, so a new task passes for the repetition. |
| A rolled-back entry stays until the round ends | Sound, but one crash blocks a client for hours. It is the fallback for tasks without an encoding. |
| An entry has the hash of its task, and the latest equal execution takes it over | Built first. It needs no proposer, but the second of two equal tasks releases the first while that runs. |
| One entry for each call, with the task's hash, its publication and its proposer | Chosen. |

A publication confirms its own entries one by one. Removing all entries with its id was wrong for a call that is still pending, which the simulator's tasks have. The reply names the other proposers with an equal entry. The worker's node keeps those that its view has rolled back, and each
repetition then removes one such entry. That decision cannot be the home's, whose replicas must agree without a view. A new task that equals a rolled-back one still passes for its repetition, and
the repetition for the new one.

The price is starvation. While tasks keep making an update that would undo a write, the write is refused until its timeout. Holding the tasks back instead can deadlock, because a task with a listed
update may need another one before it can commit.

A rolled-back task may still run, and make its update after its repetition has released a client. So the home cancels an update whose term has ended (R222).

Records need no list, with or without a local filter of proposals: a client can only improve them. `add` commits with its task. Asynchronous calls end before their task does.

**A fault of the first version.** The comparison always opened a scope for user code, which throws on the network thread, and caught that exception as the user's. So the network thread refused every
update of a client, and a full list ended all replicas. The simulator marks no network thread; a unit test now does.

## Cost

Tasks call `update_min` without effect, and the job has no client. The figures are the CPU seconds of three nodes with two workers, in three alternating runs on a host with a load average near 200.

| Tasks | Without a list for such updates | With it |
|---|---|---|
| 20,000 of 200 µs, each with one blocking call on one register | 6.8 to 7.0 | 7.1 to 7.3 |
| The same on 20,000 registers | 7.0 to 7.6 | 7.4 to 8.2 |
| 3,000 that only make 256 asynchronous calls on one register | 4.0 to 4.3 | 7.8 to 8.1 |
| 2,000 of those on 100,000 registers | 5.2 to 5.5 | 14.9 to 16.0 |

While the list and the summaries were one stored object, the third row took 14.1 to 14.3 s against 4.9 to 5.3. The last row has no single hot spot: each call adds a hidden object and a deferred
confirmation on three replicas. Tracking only after the first client has appeared would be free, but that client would then have to wait for every running task, and after any earlier crash for the end of the round.

## Starvation by single retries

In one simulated seed of 1,200, a client's call waited for over 30 s. Each reply on an object that tasks update waits for a snapshot. Calls that had waited half their timeout were
repeated one by one, so that each kept its start time. A queue that had once grown that old advanced by one call for each snapshot, and never caught up.

| Option | Snapshots for 200 queued calls (simulated) |
|---|---|
| Single retries | 200 |
| Passes: 64 calls after a refusal, and all of them after a pass without one. Chosen. | At most 20, which the scenario asserts |
| Release refusals without a snapshot | Not built. A refusal shares its reply with the executed calls before it, which must wait. |

The three failing seeds pass, and so do 6,000 fresh ones and 800 with kills of all nodes. A call that really conflicts still costs a pass.

## Starvation by large results

An update with a large result is refused while a shard keeps 32 MiB of results, and its client polls. Busy clients freed and took that memory in one
batch, so 320 of 320 later updates preceded a waiting one. Reserving the freed memory for the oldest waiter made the busy clients wait for its next poll, or for the expiry of a killed one.
Instead the oldest waiter may exceed the limit once it has been overtaken. That costs the memory of one result, and delays nobody.
