# Joins while another node is silent

## Problem

Promise 5 gives a joiner work within 2 s, and a silent node is evicted after a little more than the lease of 2 s. So any step
of a join that waits for an eviction breaks the promise. In a soak of 63 minutes, 27 to 57 of 1,147 joiners did, and the earlier
answer (placement.md) had covered only one of the ways.

The random seeds could not find this, because their liveness deadlines start when the last fault has been repaired. The scenario
`SilentJoin` silences one or two random nodes (pause, isolation, inbound or outbound loss) within 300 ms of a join, after up to
three leaves. It reproduced the miss in 17 s. All figures here are **simulated**, and count the runs whose slowest joiner took over 2 s.

| Nodes, of which silent | 4, 1 | 5, 1 | 6, 2 | 8, 1 | 8, 2 | 12, 2 | 24, 2 | 80, 2 | Worst |
|---|---|---|---|---|---|---|---|---|---|
| Before, of 200 runs each | 71 | 40 | 87 | 16 | 47 | 20 | 11 | 2 | 3.12 s |
| Steps 1 and 2 | 4 | 1 | 5 | 2 | 5 | 1 | 4 | 0 | 2.50 s |
| 3 and 4 | 6 | 1 | 1 | 1 | 7 | 1 | 0 | 0 | 2.30 s |
| 5 and 6 | 0 | 0 | 0 | 0 | 1 | 0 | 0 | 0 | 2.16 s |
| 7, of 600 runs each from here on | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 2.01 s |
| 8 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1.76 s |

Steps that share a row were not measured apart. Each was found in the trace of a run that the previous row failed.

1. **Every victim had the silent node as a backup,** so no transfer could commit. While some member is younger than 1.5 to 3 leases,
   the coordinator took a suspect that failed its own probe out of the task shards, if two replicas remained. [Replacement](#replacement-instead-of-demotion) has superseded this demotion.
2. **The second voter was silent too.** The others pinged it only twice per lease. All voters now ping each other at every heartbeat.
   A non-voter never learned that the coordinator was silent, and relayed every join to it; it now watches each recipient.
3. **Each retry went to a new contact,** which had to discover the silence again, and then lacked the view, since that spreads down a tree
   with the silent node in it. `JoinRelay` keeps a join for a lease, relays it again when its recipient changes, asks that recipient for
   the view, and then accepts the joiner. It adds no message in the first 333 ms.
4. **A coordinator that could only send looked alive** for one more heartbeat through its confirmations. Voters get none now.
5. **Suspicions came 333 ms late.** Three heartbeats are 1 ns short of half a lease, and nothing else scheduled a check.
6. **A joiner drew all its random victims from a set of two,** its one lifeline and one other node. Until its first chunk, it now draws from all.
7. **An `Append` with a new commit index counted as a round trip,** though the reply behind it could be a checkpoint interval old. With
   inbound loss, the takeover came after 1.86 s. That evidence no longer answers a later ping.
8. **A blocked spare shard was replaced after 1 s, by another blocked one.** It is now replaced after 500 ms, by a new shard if the bound allows.

The calibrated model of 1,000 one-core machines under high churn gives the same figures before and after: efficiency 96.7% and 96.8%, joiners'
p99 330 and 314 ms.

## Options for step 1

| Option | Why not |
|---|---|
| A shorter lease | It multiplies false evictions, each of which drops work. |
| The thief starts before the victim's commit | It breaks the rule that a shard releases only committed state. The thief would need a rollback. |
| Commit on a majority | A single surviving replica could then no longer take over. |
| Demote in object shards too | A pause of 1.2 s would copy gigabytes. Tasks that wait for objects are the subject of blocked-workers.md. |
| Demote without a recent joiner | Other thieves have work to run meanwhile: they waited for 0.4% of the granted time in the dense records. |

A wrong demotion costs a copy of two or three task shards, which have two replicas until it ends. While the node is really silent, they
had only two usable ones anyway. Two cases still wait for the eviction: a job with fewer than three replicas, and one in which every
node with work has two silent backups.

The first version looped on real processes, at 590 views per second: behind a broken link to the coordinator, the suspect caught up at once, was promoted,
and was demoted again. No simulator check limits views during a fault. A suspect's promotion now waits until it answers.

## Rejoining after an outage

A node that was fenced twice within a minute waited 1 to 8 s before it joined again. That protects the job from a permanently broken link, but
it also hit nodes that had been paused or isolated, and cost 1.2% to 2.7% of the granted time in three dense records. A node whose quorum time has not advanced
for half a lease now returns at once, since its join cannot succeed before the outage ends. The age of that time would have been the simpler
test, but in a large tree it is normally above a second. My first test, no answer from any peer, missed two nodes that were cut off together.

## Faults that a review found

Each has a test that failed before its fix.

| Fault | Fix |
|---|---|
| **Data loss.** A new primary took the delayed `SyncReply` of a demoted backup as the start of that learner's log. It sent no copy, and an empty replica was promoted. Before demotion, no backup became a learner in one view. A random seed found it, after an unrelated change. | Only a current backup's reply counts. |
| A node with broken links to all its neighbors gets no news of a quorum, yet its join succeeds. It returned at once and stalled its neighbors every 2.2 s: 33 evictions in a job of 60 s (simulated), against 8 or 9 with one broken link. | An outage needs some news since the admission. At most 11 evictions in 300 runs with broken links. Requiring half a lease of news delayed nodes that were cut off soon after a join. |
| A repeated join that reached the coordinator after the admission stayed pending. If the next view evicted that member, the one after it admitted the dead process again. Until then it also counted as a recent joiner. | A report's joins of current members are dropped. |
| At the bound of the shard count, a joiner alternated between two blocked spare shards, once per view. | The replacement must not be blocked itself. |

To search for more like the first, a temporary change demoted a random healthy node every 7 ms, in bursts after each join. Of 6,000 seeds,
1,205 failed, and the 1,000 that were printed broke no safety check. 987 only moved replicas for too long, as the change must cause. In 13 a shard
was lost or stayed unavailable; in the three that I read, a remaining replica had crashed. I took that for the price of a wrong demotion, and
wrote a caveat.

## Faults that the soak found

Of 1,332 joiners on real processes, 9 still took over 2 s. For each, two nodes had fallen silent within 30 ms of its start.

| Joiners | Cause | Fix |
|---|---|---|
| 7, admitted after 2.2 to 5.1 s | Before it asks for admission, a process has one member connect back to it, and waited for that probe for up to 5 s. The simulator does not model this step. The cause is inferred from the times; a test with a withheld probe took 2.55 s. | Each member that replies is asked, also while a probe is pending. |
| 2, admitted at once and busy after 2.1 and 2.3 s | Probably a spare shard with both silent nodes, at the bound of the shard count. A replacement had to share no replica with it, and among eight nodes there may be none. One of 1,500 simulated runs at that bound did the same. | Once the silent replicas are known, any spare shard that they do not block will do. None of the 1,500 fails. |

## Replacement instead of demotion

Seed 7030869 lost a shard to two crashes. Two nodes were cut off for 1.6 s. One of them took over as coordinator 55 ms after the outage, when its own
pings were still unanswered, and demoted a healthy backup. Both crashed 250 ms later, and they were the two remaining replicas.

| Option | Verdict |
|---|---|
| Demote only what a majority of the voters finds silent | Not built. The eviction's probe would add 375 ms to a worst case of 1.76 s. A shorter one narrows the window without closing it. |
| Add a learner, and remove the silent backup in the view that promotes it | Chosen. No suspicion reduces the replica count, so a false one costs a copy. It also covers two silent backups, and `--replicas 2`. |

A promotion used to wait for the commit of the learner's copy index, which a silent backup prevents. The real condition is weaker: no replica of the new view
may lack an entry from before the copy. So after 31 ms the primary names the holders that do, and the planner promotes only if it can remove them all.
The simulator now checks that no view shrinks a replica set whose members stay. That check found one more case in 4 of 40,000 seeds: the same view evicted the learner.

Runs of `SilentJoin` with a joiner above 2 s, of 6,000 (**simulated**; the rows marked * omit the 1,500 runs with 40 nodes, which never failed):

| Step | Runs |
|---|---|
| Replacement alone | 84 |
| A joiner's shard with a silent primary is exchanged without waiting for its report * | 16 |
| The coordinator makes itself the first voter, so that reports do not go to its silent predecessor | 14 |
| A report of a blocked shard that arrives during a proposal is kept * | 6 |
| A new primary copies to learners while it still waits for a backup's log * | 3 |
| The joiner gets the view with its new shard directly, and keeps a shard that the same view has unblocked | 2 |
| So does that shard's primary, and every view reorders the voters, not only one that admits nodes | 1 |
| A changed report goes to the presumed coordinator. Suspicions are never acknowledged, so their repetition had sent every other new request to another voter, also a silent one. | 0 |

I expected the third step to remove most of the 16. The traces showed late reports, and I blamed their route; they had been discarded.

Two loops appeared in directed tests. With two of three racks silent, the planner exchanged one silent member for the other in every view; it now replaces
the members that it has just chosen first. Two coordinators behind a broken link moved replicas away from each other, 12 views in 300 ms; a suspect that answers
some voter now does not count as silent.

The test of the delayed `SyncReply` was rewritten, since no view turns a backup into a learner now. A model that reviewed it found that the new one is rejected by an earlier
condition, and no longer reaches the guard. The guard stays.

## A silent primary of all spare shards

The fifth promise check paused a long-lived node and its backup just before each join, and 11 of 339 joiners waited for the eviction. Spare shards collect on
the nodes that stay longest, so at the bound of the shard count no spare one had an answering primary. `SilentJoin` picks random nodes, and had missed this. A scenario
that pauses the only survivor of a shrink failed on two of three seeds. Now another replica becomes the primary, and replaces the silent one like a backup.
