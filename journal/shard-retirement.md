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
| At most eight waves per lease | A wave after each view | A burst of leaves has tens of views. A shard now lives for 0.25 to 0.5 s after its drain, which nothing waits for. |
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
ROUNDS

The view now names the starting shard of its phase, and the manifest stores it.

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

MEASUREMENTS

## Failed seeds

SEEDS
