# The order of copies in a handover

## Problem

On 24 machines with links of about 50 MB/s, a `spawn_unique` closure held about 2.4 GB of replicas per node under a change
every 10 s (plan `puzzle-churn`). Twelve leavers missed their 10 s notice, and twice the announced leaves of half of the nodes lost a
shard. About an eighth of the shards had no staying replica, which is about 4 s of link time.

Every missing replica became a learner at once. A primary favored its own shards with the fewest staying replicas, but:

- such a shard was sent three times in parallel, and each receiver also took second and third copies from others;
- the shards of one node share their backups, so these shards come in groups, and one primary sent a whole group while two replicas were idle;
- application traffic continued on the same links.

## Decision

| Part | Reason |
|---|---|
| The planner gives a large shard a learner only if no more urgent copy uses either node (R52). | It sees both ends of each copy. A copy that a primary merely pauses retains its log, and then blocks the shard's commits. |
| A node sends one rescue copy at a time, or up to a quarter of those that it could send; with strictly one, 64 shards needed 64 views. A waiting shard goes to the first of its replicas that is idle, which becomes the primary. | All three links carry a group. The primary stays a leaver, so R31 holds, and its second is spent on rescue copies. |
| Only a rescue copy cancels running copies. | A cancellation discards their progress. |
| Shards below 1 MiB are not ordered. | Their copies take about as long as a view. |
| Pool shards on the nodes of a rescue copy accept 31 kB/s each, and do not split (R53). | Small operations continue. |
| Key flights pause. | Each crosses those links, and each change of a primary repeats all of them. |
| Link tests pause. | See below. |
| A copy's window starts at one piece, and grows by a quarter of the acknowledged bytes. | The notices of one reclaim span several views, and the copies of the first view filled the queues. |
| At 95% of its notice, a leaver whose shards all have staying replicas exits 0. | The second and third copies cannot fit: half of the nodes need 48 s of link time each. |

A global order, in which all other copies wait for any more urgent one, was rejected: under constant churn on hundreds of nodes it would never rebalance.

## Measurements (simulated)

`handover_order_test.cpp`: 8 nodes, 32 object shards of 8 MiB, and links of 6 MB/s. Four nodes leave, among them a whole replica set.
Three seeds. The time is from the notice until every shard has a staying replica.

| Variant | No writes | A client offers 6.5 MB/s of writes |
|---|---|---|
| No order, throttle or pause | shard lost | shard lost |
| No throttle | 4.7 to 4.8 s | shard lost in two seeds of three |
| All parts | 4.7 to 4.8 s | 5.5 to 7.2 s |

The first scenario had links of 1 MB/s and then 4 MB/s, and still lost shards with the order alone. Most of the bytes were echoes of the straggler
detector: a saturated link starts link tests of 512 KiB to three peers, and those peers start their own. With the pause, 4 MB/s without writes took 5.6 to 7.9 s. With
the writes it still loses a shard, because the echoes and writes from before the last notice's view occupy the links for about 3 s. The sizes of
echoes and windows do not shrink with the scenario, so at 50 MB/s that delay should be about a twelfth.

## Limits

- A running copy keeps its sender, even if another replica is idle and a waiting shard has no other. That cost one round of three in the first seed.
- One shard has one sender, so a shard above the link rate times the notice is lost.
- Second and third copies are not protected from application traffic, and a shard commits at most half of its copy's rate meanwhile.

## The early exit needs a large copy

`test_missed_leave_deadline_is_a_crash` failed: a leaver whose backups were paused exited with code 0, because silent replicas counted as staying. The early exit now applies only while a large copy of one of its shards is in progress.

## Many small shards on one node

A table search began on one node with 0.5 CPUs, 24 nodes with 0.17 CPUs each joined, and the first got its notice 3 s later. Its 64 shards had about 250 KB each, so the planner did not order their copies.
Each row is one run on a loaded host, with the [packet budget](packet-budget.md).

| Change | Result |
|---|---|
| Requests yield at the sender of any copy of a shard with fewer than two staying replicas. A copy starts only if its link has capacity. | A shard was lost. The first pieces are small, so all 130 copies started, and queued 26 MB. None ended within 10 s. |
| The founder's 64 shards share the throttle's 0.4 MB/s, and the planner orders the small shards of a primary with 4 MiB | A shard was lost. A view shows no size below 256 KiB, so the order came 5 s late. |
| Instead of the planner, the sender starts about eight copies at a time, first copies first. A poll skips the requests for a congested shard. | Every shard had a second replica 1.4 s after the joins, and none was lost in two runs. The founder still needed its whole notice: a new primary that could not serve yet spent 77% of its CPU time on its waiting requests. |
| A poll also skips the requests for a shard that does not serve (chosen) | Not measured in this set-up. The heavy tests of the founder and of the readers pass, in one run each without CPU quotas. |

Requests earn an eighth of the copied bytes, so the copy of a large shard slows the job's updates but does not stop them. That avoids the loss that [a full pause](flow-control.md#leavers) had.

## One move at a time

`hand_over_shard` dropped a leaver only from a shard without a learner, and moves for balance kept adding learners. Now a leaver goes once enough replicas stay, and a shard that has a learner or a leaver keeps its owner (R59).
On 32 nodes with 0.04 CPUs each and the earlier flow control, 16 of 56 leavers were late in one run, against 35, 32 and 10 before. The first delayed ones in the log waited for copies.

An owner that keeps a moving shard above its share gives it up later, which displaces others. Beside members without memory, where all others exceed their shares, one primary then changed 17 times (**simulated**, seed 296).
A shard now stays with its owner if no member has room in its share and the best is not much less loaded. The coordinator also applies new sizes only four times per lease, unless the plan places shards anyway.
