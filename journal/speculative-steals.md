# Running stolen chunks before the commit

**Problem.** Two faults had one cause: no task left a node before the checkpoint that created it was on two backups.

- A steal took two round trips. On T3L, a node's load changes by a third of its mean in that time (steal-policy.md).
- Nodes that started together with 100 tasks of 10 MB waited up to 8.8 s for work, against the 2 s of promise 5 (large-tasks.md).

## Options

The first column is from a throwaway model of T3L on 128 × 4, added to the new policy's 83.9% (**modelled**).

| Option | Efficiency | Large tasks | Verdict |
|---|---|---|---|
| The backups deliver the transfer | 85.8% | Still wait | Not built |
| A reserve of chunks, committed in advance | 85.9% | Still wait | Not built |
| Both | 87.2% | Still wait | Not built: two mechanisms for less than the next one gains |
| **Send first, and confirm after the commit** | 88.5% | Go at once | Chosen |

In the simulator, with the production code, it takes the policy from 83.1% to 87.7% (**simulated**, one seed each).

## The design

The committed path is unchanged: the checkpoint, the channel and the delivery are as before. The speculative transfer is an extra copy, and soft state. So a lost,
late or repeated one needs no recovery, and the checks of the committed state needed no change. The price is one more message for each steal, and the chunks' bytes twice.

| Question | Options | Choice |
|---|---|---|
| What does a thief hold back? | Only the progress that descends from the chunk; or every checkpoint | Every checkpoint (R38). Workers combine their result deltas, so descent would have to be tracked in each of them. A hold lasts one round trip. |
| May it pass the work on? | No: 87.0%. Yes: 87.7% | Yes. Large tasks need it too, or only the neighbors of the first node would get any. Checkpoints form a queue, each behind the transfers that were accepted before its collection, so the waits cannot form a cycle. On machines that stall, that proved too generous (steal-chains.md). |
| How does it roll back? | Reset the workers locally; evict the thief; begin a new term | A new term (R39). My first plan was the local reset. But a provisional bound is discarded by the term of its proposer (R28), so it would have outlived its task, and pruned the optimum. The term also tells the thief's own thieves, so no cancellation message exists. |
| When? | After a timeout; when the sender's term has ended | A sixteenth of a lease after that. A victim that waits for a silent backup commits in the end, and a successor delivers what one backup has. A rollback is safe at any time, so the clock decides only its cost. |
| How far can a rollback spread? | A limit on the depth; on the age | On the age, inherited along the chain (R40). A depth of 1 still reaches 50 thieves on T3L before a silent victim is evicted, and large tasks need a depth of log N. |

A copy that arrives after its delivery would run the tasks twice and never be confirmed. It carries the channel's count of sent payloads, and the thief ignores it if it has received more.

## Checks

The random simulation reaches a rollback in 7% of its seeds, and a late copy in 31%. Of seeds 1 to 60, these fail without a rule:

| Removed | Failed seeds |
|---|---|
| A checkpoint waits for the delivery | 52, on an invariant of the task shard |
| A late copy is ignored | 21, on `liveness` |
| The request for a rollback | 4, on `liveness` or `shard count` |

One scenario of a saturated link dropped the slow node's own pings, and reached its case only if replies to appends happened to arrive in time. The new timing of steals changed that, so its pings now pass.

**A hole found by rereading.** A checkpoint takes the node's proposals, so that no progress commits without the witness of a bound that it used (R11). A rollback drops the queued checkpoints, but a
skeleton's bound is not provisional, and stays in the node. Its later progress could have committed without that witness. The next checkpoint now takes the proposals of the dropped ones. The random
simulation could not find this, since all of its records are provisional.

**A wrong optimum.** Of 12,000 fresh seeds, 911796 at 1f1a5fc failed `optimum`. R28 assumes that the view which lets other nodes repeat a task also discards that task's bound. With speculation these are two views: the
victim was evicted at 5.15 s, and the bound was discarded at 5.70 s, by a rollback further down the chain. In between it could prune the repeated task. I had checked only that the bound is discarded at all. A node now
keeps its provisional updates until its chunks are confirmed, normally for less than a round trip. Its own workers still use them, since their progress is held too. That cause is inferred from the trace; the scenario shows the hold.
