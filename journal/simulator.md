# The simulator: its model, what it found, and what it measured

All figures here are simulated. docs/simulator.md describes the model and the checks.

## Decisions

| Problem | Options | Choice |
|---|---|---|
| A workload that is checked exactly and reaches 10^12 tasks | A real tree costs an event per task. A counter cannot tell a loss from a double count that cancels it. | Ranges of integers, with checksum `H(end) - H(begin)`. Any set of chunks is summed in constant time per chunk. |
| Replicas apply entries before they commit, so no node holds the committed state | Replaying the log in the checker fails, since a primary without backups appends and discards an entry within one step. | Sample each replica after each step, and keep the sample at the highest commit index that any node claims. |
| When is a lost run excused? | "All replicas of a shard crashed" would excuse a protocol that never restores its replicas. | A budget computed from the faults and the node count alone. |
| Races that last one message delay | Faults at random times almost never hit them. | Some faults wait for a message of a random type and hit its endpoints. |
| Mutations | Switches in production code. | Change what the workers report, or rewrite packets. |
| Restarts | One simulation with overlapping runs would need run ids in every checker. | One simulation per run over a shared job directory. Messages between runs and the race to found one are left to the cluster tests. |
| Six hours of 12,800 workers | 400 nodes for 190 s took 645 CPU-seconds. The model always split its first worker's bag, which made tiny chunks and 104 million events. A random donor: 104 s and 15 million. | For long jobs, one model worker for 32: 9 s. It gives 99.94% where the full model gives 99.85%. |

## Bugs in the protocol

Seeds refer to the commit before the fix. No seed ever showed a wrong result, a lost or repeated task, a disagreement on a
view, a lost committed entry or an inconsistent snapshot. All bugs were hangs or needless evictions.

| Found by | Failure | Cause | Fix |
|---|---|---|---|
| Seeds 257, 6126, 7643 | Healthy nodes, the coordinator among them, were evicted when a partition healed. | A voter regained its quorum with the first pongs, and took the silence that it had seen while cut off for a failed probe. | A new coordinator probes for a quarter of a lease first. |
| Seeds 679, 2779, 7917, 8191 | Hang. | A proposal made without a real majority evicted half or more of the voters, and was adopted later. The evicted voters dropped their acceptor state, so the rest could never learn the view. | An eviction must leave a responsive majority of the voters. |
| Scenario R5, network outage | A 3 s outage evicted up to five of nine nodes. | Links pinged once a second stayed accused after the outage while both ends answered the coordinator, which looks like a broken link. | A silent peer is pinged at every heartbeat. |
| Seed 35400 | A healthy node was evicted for a broken link. | Its old accusation had waited in a paused voter that forwarded it. | The coordinator asks the observer, whose reply withdraws the accusation. |
| Seeds 4684, 30300 | Thousands of views, and no termination. | Shedding load added a learner, and after its promotion the next plan dropped that same node as the surplus. | The most loaded replica is the surplus. A new check requires that placement converges. |
| Seed 16183; now a scenario | The same, with two racks. | A learner in the owner's rack was rejected before the replica in the other rack had been considered. | The search for holders starts over after each choice. |
| Scenario R4, 3 seeds in 100 | With one permanently broken link the job never ended. | The endpoints were evicted in turns, each too rarely for its backoff, and rejoined within a millisecond as tree neighbors. | The backoff remembers a fencing for 30 leases. |

## False alarms

| Seeds | Cause in the simulator |
|---|---|
| 708 | A replaced replica had the same address and index as its predecessor. |
| 5423, 7803 | The commit index was a learner's copy index, at which the checker had looked for no sample. |
| 569, 2295 | A process that started during network-wide loss did not count as impaired. |
| 87653, 90290 | A majority of the voters on the isolated side evicted a node from the other side, which is right. The excuse had lapsed because the voters changed first. |

## 100,000 seeds

`lifeline-simulator random --count 100000 --threads 12` at commit 9559914: no failure, 1,881 CPU-seconds, 1.2 billion
events, 310 simulated hours. Every job ended with the exact result, 85,333 in their first run. 17,575 seeds exceeded the
fault budget. 2,567 runs were suspended, 1,761 lost, and 12,397 ended with no process left. The rarest of the 21 traced
branches that were reached, `capture_abandoned`, ran in 2,672 seeds. 600 seeds and the scenarios pass under ASan and UBSan.
The seeds use no objects, clients or solution streams.

## Lifeline graphs

400 nodes, `high_churn_with_crashes.txt`, 10^10 tasks, `--group-size 32`, seeds 1 to 3, commit 715d3d4. The 2,000-node
column is one run of `fixed_changes.txt`.

| Graph | Efficiency, delay 50 µs | Delay 500 µs | 2,000 nodes, 500 µs | Start to busy, p50, 50 µs | Messages, 50 µs |
|---|---|---|---|---|---|
| Hypercube | 99.938 to 99.944% | 99.786 to 99.792% | 99.03% | 10.6 ms | 1.66 to 1.76 million |
| Hashed rings | 99.943 to 99.945% | 99.767 to 99.781% | 99.04% | 10.4 ms | 1.66 to 1.69 million |
| None | 99.902 to 99.914% | 99.682 to 99.719% | 98.49% | 17.8 ms | 1.52 to 1.55 million |

The two graphs cannot be told apart. The hypercube stays the default, because the tree's edges are among its edges and it
is computed without hashing every member. Without lifelines the loss is about 1.5 times as large. Ranges always split, so
this model favors random stealing: it has no deep, narrow trees.

## The 10^12-task job

400 nodes at the start, normal churn, and 1% crashing every ten minutes. The cycle averages 475 nodes, so the job lasts
5.04 hours; it takes 547 CPU-seconds. One row per churn cycle:

| Hours | Messages/s per node | Coordinator, messages/s | Connections | Heap per node | Channel counters per node |
|---|---|---|---|---|---|
| 0.3 | 8.5 | 32 | 6.6 | 48 kB | 75 |
| 1.5 | 9.1 | 37 | 6.7 | 62 kB | 229 |
| 3.0 | 8.8 | 52 | 6.7 | 77 kB | 402 |
| 4.8 | 8.9 | 24 | 6.7 | 95 kB | 619 |

## Open points

- **Memory is bounded, but not yet flat after five hours.** A shard keeps a counter for every shard that it has exchanged
  tasks with (R7). By calculation these explain over half of the growth, and stop at about 230 kB per node for 600
  shards. The simulator's records of ended processes are in the same heap.
- **A joiner can miss the 2 s promise.** With 4 silent crashes and 200 joins at the same moment, the slowest joiner got work
  after 2.24 s, which is the time to the eviction. The likely cause is a crashed node among its shard's first replicas.
- **Voters exceed 64 connections during a large change**, because every leaver and every primary with a learner reports
  directly: 1,452 when 1,000 of 2,750 nodes left. They close after the idle timeout. Other nodes stayed at or below 56.
- **Each joiner receives the whole view.** 5,000 joiners at 10,000 nodes took 9 GB in the simulator, and that run was stopped.
- **Views without pause can starve termination.** In the placement livelocks, a view every 3 to 4 ms kept the waves from ever
  completing, although the coordinator defers views for a fixed allowance. It does not scale with the network delay.
- The model is not calibrated against real machines. It charges no CPU time for packets, which journal/failure-detection.md
  measured as the largest loss on one-core virtual machines.

## 610,000 fresh seeds

A sweep of about 27 minutes on b7e646a failed 13 seeds. None of the failures was a wrong result.

| Seeds | Failure | Cause | Change |
|---|---|---|---|
| 6 | A node stays idle beside a surplus | A view replaced a victim's task shard, which reset its workers. The victim remembered that it had asked them for chunks, and never asked again. | It asks again after every view. |
| 3 | A healthy node is evicted | A coordinator missed its own outage: a successor pinged the voters only twice per lease; delayed confirmations cleared the silence; and outages were recorded only while an accusation existed and no proposal was pending. | All three. My first two fixes each left one seed failing. |
| 1 | A leaver does not exit | All its neighbors exited before they passed on its removal. | A node whose neighbors have all exited pings a random member. |
| 2 | `conservation`, for a moment | The checker took a learner's state from the previous term as the committed one. Both runs ended exact. | The checker ignores such learners. With only that change, both pass. |
| 1 | `unjustified exit` (seed 2229138) | The job ended 0.1 ms after a leaver's removal, and every other process exited, so the leaver reported a lost quorum. | Fixed later; see the next section. |

After those changes, 170,000 further seeds on 139914d failed two: 3025020 and 3091399.

## Three open seeds, and 590,000 fresh ones

Seeds 4,000,000 to 4,589,999 ran on eight successive builds, from 67d6a90 on, and nine failed. The last 90,000, on the builds with all
protocol fixes below, failed none. At the earlier rate of about 1 in 60,000 that is weak evidence. A seed reproduces only on its own build.

| Seeds | Failure | Cause | Change |
|---|---|---|---|
| 2229138, 3025020 | A leaver exits with `quorum_lost` | Only its neighbors announce a removal. They were removed too and skipped that view, and the job ended before the leaver could ask anyone. | Before it exits, a node tells the leavers that its decisions removed in the last lease. Telling them at once would connect the coordinator to every leaver of a burst. |
| 3091399 | Two healthy nodes are evicted | The coordinator was connected for 0.3 ms between two outages. Those answers kept the voters responsive for a third of a lease, and a probe lasts a quarter. The guess of a lingering proposal was only the last step. | A majority of the voters must report the silence (failure-detection.md). |
| 4072224, 4135098 | A joiner is evicted as exited | A refusal for the previous process at its address arrived after its admission. | For 1/16 of a lease after an admission, a refusal only causes another ping. A joiner that crashes at once is evicted that much later. |
| 4194021, 4293893 | A healthy node is evicted 9 and 16 s after its fault | A temporary coordinator proposed the eviction and stepped down. A minority had accepted it, and the next proposal adopted it. | A voter reports a value that stays undecided for a quarter of a lease, and the coordinator finishes the instance, with an empty delta if necessary. |
| 4335355 | A node works on until the job ends | It was evicted while cut off, and the only member that it knew then crashed silently. It would have waited for the recovery timeout. | A member without a quorum pings the contacts in the job directory. |
| 4433184, 4452650, 4486319 | **`durability`: a replica is promoted without any state** | Since 3272eda a silent backup can become a learner, and then deletes its replica. A new primary took its earlier sync reply as proof that it had the log, and sent no copy. | A sync reply counts only from an in-sync replica. The first seed was traced; the others pass with the fix. |
| 4108000 | Done comes late, with padded results | A fault of the model: its workers kept every result delta, so each slow commit made the next one larger. Real workers combine them. | The model uses the production `ResultCompactor`. |

No checker was changed. The row of 4335355 was fixed in the system, although the documents allowed that behavior.

### Scenarios instead of pinned seeds

Each was run with 20 seeds against the code without its fix. The tests use the first three.

| Scenario | Without | Failed seeds |
|---|---|---|
| The three of `LeaverExit` | The notice before the exit; the replacement of dead neighbors | 20 each |
| `CoordinatorIsConnectedForAMoment...`, `LateRefusal...`, `JoinerWhoseInput...`, `JoinerDoesNotAnswer...` | All changes of this section | 20 each |
| `CoordinatorHasAnOutageWhile...`; `SuccessorOfTheCoordinator...` | 139914d | 20; 6, one of them among the three |
| `VotersRecoverFromAnOutage...` | A witness's quarter of a lease in contact | 5, one of them among the three |
| `DelayedConfirmation...`, `ValueOfAnAbandoned...`, `EvictedNodeFinds...`, `JoinerReceivesALargeInputOnce`, `VictimWhoseTaskShard...` | Its own fix | 20 each |
| `LearnerHoldsEntriesOfAnEarlierTerm...` | The checker's test of the term | 8, all three among them, with 10 repetitions; now 30 |
| `R6DelayedSyncReply...` | Its own fix | 3 of 3 |

First attempts that passed with the defect: a leaver that loses only its neighbors still reports to the voters; a retained probe reply
rescues the suspect; a resumed coordinator proposes anyway, which hides an abandoned value. A stale learner's state mostly conserves the
tasks too, so that scenario reads the checker's committed state instead of waiting for a failure.

## CPU starvation

Nine promise records on saturated CPUs had evicted three healthy nodes. Their logs were not examined, so this is a reproduction and no trace.

`starve_processes` alternates stalls with time slices of up to 3 ms, and is one of the random faults. With stalls of up to 0.9 leases on all
12 nodes for 120 s, 20 seeds evicted nobody, before or after the changes above. The model has no handshakes that wait for a stalled peer.

Real nodes ran at nice 19 on one CPU beside busy loops, for 60 s, with no other fault. The new event `stalled` gives the gaps between polls.

| Starved nodes | Busy loops | Logged stalls: median, maximum | Evictions |
|---|---|---|---|
| 8 of 8 | 16 | 1.0 s, 2.2 s | 0, also on an earlier build |
| 8 of 8 | 40 | 1.8 s, 5.1 s | 0, also on an earlier build |
| 3 of 7 | 16 | 1.0 s, 1.6 s | 0 |
| 3 of 7 | 30 | 1.2 s, 2.0 s | 36, all of the three starved processes |

In the last row, a running member was typically evicted 0.7 s after its last logged stall, and read its removal another 2 s later: it was
silent for over a lease. Rejoining nodes were evicted as well, since they needed 2 to 4 s for their handshakes. No node with CPU time was
evicted, so these runs show no fault of the detector. The stall before a fencing was missing from the log, and is now written.

## A joiner with a large input

Confirmed: a joiner answered no ping until its first view had arrived, with the problem and the round's input, so a transfer longer than a lease
got it evicted. It also asked again every 250 ms, and each request queued another copy. Now it answers pings with its nonce, which ends its
silence but does not make it eligible as a voter, and a notice on the control lane holds back its requests for the transfer time. Both were
tested in the simulator only.

## Two seeds after the demotion

At a8ba32b, one of 530,000 fresh seeds failed: 7030869 lost a shard within the fault budget, after a wrong demotion (silent-joins.md). With that fixed,
seed 4458 drew other faults than before, and showed a coordinator that could not evict (failure-detection.md).

Five of the next 200,000 seeds failed, at a84d0d1. The three fixes of the system each have a test that fails without it.

| Seed | Cause | Fix |
|---|---|---|
| 49933 | The established member of a new shard was silent, and its replacement was a joiner. Both joiners had already exited, so the shard was lost. | The established member must not be silent. |
| 141756 | Slow snapshots followed each other at once. Each restart marker was queued behind the shard files, and was outdated when it was synced, so a client waited for 37 s. | A scheduled snapshot waits for a pending marker, for up to 60 s, and then 125 ms for the replies. |
| 23414 | An outage delayed one piece of a download, which raised the next timeout to 6.6 s. | One piece at most doubles the timeout. |
| 96966, 177702 | A fault of the checker. A process joined again, deleted its replica and completed a copy at the same address, all in one step. The checker kept the old replica's uncommitted states, for example indices 106 to 109 before a copy at 110. | A history belongs to one copy. With only this change, both seeds pass. |

Of 340,000 seeds at 7977629, seed 8087212 failed. A node repeated its reply to a wave four times behind a broken link, and after that only for every fourth
request, so the job's end was 5 s overdue after the repair. That rule dated from replies with large results, which now travel apart. Every request is answered now.

At ac45695, seed 9042082 failed: 19 of 20 members left during a download, and each refused connection doubled the piece timeout. Now only a timeout does.
Seed 10055094 then showed that the backoff reached 8 s in a long outage, even on a fast link. It now stops at 2 s, or at the measured timeout if that is longer.

A review found that limit to be a regression: after a drop in bandwidth, each timeout queued a duplicate faster than the link drained. The interval before a duplicate
now sets the timeout. Seconds to join with 8 MB, against the join timeout of 60 s (**simulated**):

| The link drops to, in kB/s | 1,000 | 500 | 350 | 250 | 200 |
|---|---|---|---|---|---|
| Backoff up to 8 s | 13 | 39 | 56 | No join | No join |
| Up to 2 s | 13 | No join | No join | No join | No join |
| And duplicates set the timeout | 9 | 22 | 32 | 53 | No join |

The price: a late duplicate from a paused source also raises the timeout. With a second fault during the same download, a join took 10.5 s instead of 4.0.

## Four old seeds, and 30,000 fresh ones

A seed means another history on every build, so that the old seeds pass today shows nothing. I went back to the builds.

| Seed | Finding |
|---|---|
| 601425, `false straggler` | It fails at 9c8fd46. A node on the small side of a partition took the outage for a saturated link. With aeb9b36 alone the trace is the same up to that decision, and the seed passes. |
| 213380, 405012, 406952 | They failed on a branch before its rebase, and pass on 9c8fd46 and on three earlier builds. Their recorded causes (shard-retirement.md) match later changes: marks that outlast their round (repeated-tasks.md), and the two checks of 72f1d04. |
| 703869, `liveness` | **A restart could hang.** In a later round with a large input, a joiner had to download that input before its admission. Only the root shard has it, and that was unloaded. So nobody was admitted until the founder had loaded it, or ever, if the founder lacked the memory. A joiner now gets the input afterwards in that case. |
| 710571, `liveness` | A fault of the checker. The deletion of 17 shards freed the memory of a small node, which then rightly got a replica. A deletion now counts as a change of size. |
| 711060, `false straggler` | Four of eight nodes had slow links, and a healthy one found its own link slow. See stragglers.md. |

After speculative transfers, 6,000 seeds passed, and of 12,000 more two failed: 911796 (speculative-steals.md), and 911466, another false straggler. Seed 2943 showed that a deletion also changes the even share of
replicas on nodes of any size, so the check for moving replicas now counts from any deletion.

Of 20,000 further seeds, 1014532 failed `exact result`: a phase with a single task ended without its result (R37). The tree's root was the primary of two shards without a result, and their merged
results encoded the identity, which is not empty. Empty results now stay empty.
