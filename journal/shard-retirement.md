# Task shards retire

## Problem

In 86cb869 a task shard was never deleted. A departed node's shard became *spare*, kept its partial result, and waited for a joiner.

- **State followed the peak.** After a shrink from 200 nodes to 10, a snapshot had 27.8 MB instead of 1.4 MB, and each node held 57 more replicas.
  A histogram of 16 MB on 2,000 nodes would leave 32 GB for the rest of the job (calculated).
- **A join was a takeover:** a learner, a copy, a promotion and a new term, each of which a silent replica could block. That had bred four special cases
  ([silent-joins.md](silent-joins.md)): a timer that reported a blocked shard, the exchange of that shard for another, the rotation of silent primaries, and views
  that bypassed the tree.

## Deletion

An exhaustive model with three shards, failovers, and messages that arrive late and any number of times compared the rules. It has no learners and no snapshots.

| Rule | Counterexample | Scenario in `Retirement` |
|---|---|---|
| No outbox names the shard, and it is empty | The victim's transfer is still in a checkpoint that is being staged. | `R15TransferInAPendingCheckpointBlocksTheDeletion` |
| One wave checks both, or emptiness comes first | The shard answers that it is empty, then receives and acknowledges a transfer, and then the victim answers. | `R15ShardMustBeEmptyAfterItIsUnreferenced` |
| Deletion leaves the peers' outboxes alone | The victim answers with an uncommitted acknowledgement and fails over, so an outbox names the deleted shard for ever. | `R16DeletionAcknowledgesWhatANewPrimaryFindsInItsOutbox` |
| The same, but waves read committed state | The root shard's receipt for solution lines is created after the root has answered. | `R16DeletionAcknowledgesTheReceiptForSolutionLines` |
| Payloads of a deleted shard are not refused when they are appended | Its counter is erased, so a late copy of its first payload looks new. | `R16LateCopyOfAPayloadFromADeletedShardIsRefused`, and the unit test `R16BufferedPayloadIsRefused...` |

Each rule of R15 to R18 was then removed from the code in turn, nine mutations in all. Each failed its scenario on all three seeds.

| Choice | Alternative | Why not |
|---|---|---|
| Retiring is derived: a loaded task shard without an owner, other than the root | A flag in the view | It would always have that value. |
| One wave type reports references and emptiness, and never waits for a drain | Two waves that wait for their condition, like those of termination | One shard with a large result would delay all others, and each view would restart the wait. |
| Eight waves per lease, and one more after each that finds a new unreferenced shard | A wave after each view | A burst of leaves has tens of views, and nothing waits for a deletion. |
| The planner keeps the shards of a running snapshot | A shard with an unwritten capture answers that it is not empty | Its answer can precede the view that starts the snapshot. |
| Later shards are deleted during a snapshot, whose origin holds the totals | No deletion at all during a snapshot, as I first built it | With slow storage and churn, thousands of empty shards would pile up in the view. |

## Moving a result

| Option | Verdict |
|---|---|
| Each replica encodes the result when it applies a command | Not built. It blocks three network threads, and the encodings of a hash map may differ. |
| The primary stages the result as self-contained chunks, which the drain of tasks moves | Not built. It needs a second replicated copy in the source, and a way to cut any user's result into pieces that merge on their own. |
| **The primary sends fragments of one encoding. The last one removes the result from the source, and the target merges only then.** | Chosen. The source has no further replicated state, and its outbox is bounded by a window of 4 MiB. A new primary, a changed result or a retiring target starts again at fragment 0, which discards the earlier attempt. The deletion of the source frees what remains. |

A node moves one result at a time, so it holds one encoding and one incomplete result, not one for each leaver. A move pauses while its shard is copied to a learner,
since a leaver's exit waits for that copy.

A second model showed that a collection of large results, which outlives views, can miss a result or read it twice. So a shard whose result may move is not idle, and a view marks
the phase complete before the collection (R18). The cost is that a phase ends only after the moves. Stopping the moves as soon as all *tasks* are done would need a second kind of idleness, and was not built.

## The root shard without an owner

The root shard never retires, and nobody takes it over, so a job whose founder has left or has no workers has one task shard more than working nodes. It holds no tasks and no result.
Exchanging a member's shard for it would bring back the special case, and would roll that member's workers back.

I expected that to cost nothing, and was wrong: the root chunk of every phase had to be drained to a worker, with two more commits and a second wave. A founder without workers and
four nodes, on a loaded host, three alternating runs:

| ms per round | 86cb869 | The root shard starts each phase | The shard of the first slot does |
|---|---|---|---|
| One task | 1.09, 1.12, 1.18 | 3.49, 4.10, 3.32 | 1.38, 1.13, 1.29 |
| 2,000 tasks of 2 µs | 5.66, 5.48, 4.91 | 7.56, 6.92, 6.69 | 5.88, 5.64, 5.64 |

The last column also contains other changes of the same day. The view now names the starting shard of its phase, and the manifest stores it.

That broke 16 of the fixed seeds. A phase without transfers ends after one wave, and the root shard, now idle from the start, answered it before the phase's solution lines arrived, so the job
compared the file with an outdated digest. Counting those payloads would unbalance the counters of a snapshot of format 1. So a job with a solution file takes two waves unless the root shard starts the phase.

## What could be deleted

The four special cases are gone, and so is the code that let a member change its shard. The replacement of silent replicas stays. Without it, a victim cannot commit a transfer
until its silent backup is evicted. Runs of `SilentJoin` with a joiner above 2 s, of 600 each (**simulated**):

| Nodes, of which silent | 4, 1 | 6, 2 | 8, 1 | 8, 2 | 8, 2 after a shrink from 26 | 12, 2 | 40, 2 |
|---|---|---|---|---|---|---|---|
| Without the replacement | 145 | 133 | 10 | 30 | 12 | 2 | 0 |
| With it | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

One of its scenarios failed after the change had shifted the timing: two coordinators behind a broken link caused 10 views. The cause was older. A suspect counted as silent before the
first answer of the other voters, which do reach it. It now counts only once a voter has reported on it, and the table above includes that fix.

The guard against a demoted backup's late `SyncReply` matters only if the reply is handled together with two views, before the primary's next poll. No cluster scenario reached that. A unit test of `Primary`
does, and fails without the guard.

## Measurements

All real figures come from one host with 32 cores, at a load average of 25 to 60 from other jobs, so times are noisy. `measure_shrink.py` goes from 10 nodes to 200 and back, with a histogram of 10,000 keys:

| | Task shards | Snapshot, MB | Anonymous memory per node, MB |
|---|---|---|---|
| Before the growth | 10 | 1.4 | 3.0 |
| After the shrink, 86cb869 | 200 | 27.8 | 29.3 |
| With deletion | 10 | 1.7 | 21.7 |
| And a trim of the heap | 10 | 1.7 | 5.8 |
| A snapshot of 86cb869 with 200 task shards and 24.8 MB, resumed on 10 nodes | 10, after 0.6 s | 1.5 | 3.9 |

The resumed job ended with the exact result.

**Deletion alone hardly lowered the resident size.** The nodes that stay hold every leaver's shard for a moment, and malloc keeps what is freed. A node now calls `malloc_trim` once its replica count has halved and
been steady for 2 s. A trim holds the lock of the network thread's arena, and took 0.21 to 0.28 s for 1 GiB, so a node above 256 MiB skips it and keeps the free heap for reuse. Trimming after each
deletion would not bound the pause, since one view can also drop gigabytes of objects.

| | 86cb869 | With retirement |
|---|---|---|
| Start to busy after a shrink from 40 nodes to 10, median of 20 joiners, three alternating runs, ms | 22.0, 16.3, 19.0 | 12.9, 16.9, 14.2 |
| The same, maximum | 45, 20, 33 | 18, 26, 21 |
| 400 nodes under `high_churn.txt` (**simulated**): start to busy, p50 and p99, ms | 21.1, 53.0 | 16.5, 32.7 |
| The same: notice to exit, p99, ms; efficiency | 97; 99.93% | 94; 99.94% |
| The same: channel counters per node after the shrink to 350 | 149 | 50 |
| 5 of 8 nodes leave about a second before the end, with 21 MB of result each: last task to done, s | 1.91, 1.90, 2.00 | 2.00, 2.58, 2.44 |
| The same: notice to exit, s | 0.55, 0.85, 0.94 | 0.83, 0.57, 1.01 |

The second to last row is the price of R18.

I had hoped that `membership`, `topology`, `replication` and `tasks` would shrink. They grew: the four special cases were about 90 lines, and moving results, the invariants of views and the reader of format 1 are more.

## Failed seeds

Of 46,000 fresh random seeds and 400 with large results, on three builds, four failed. None lost a task or a result.

| Seed | Cause |
|---|---|
| 217620, `shard count` | The check was wrong. A slow snapshot kept the shard, and a new coordinator then needed two waves. The deadline no longer counts the time in a snapshot. |
| 213380, `optimum` | An unconfirmed provisional record became exact in the next phase, which does not involve retirement. |
| 405012, 406952 | A slow or paused loader in the parallel restore, likewise. |
