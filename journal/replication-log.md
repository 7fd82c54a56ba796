# Replication: adopt the longest log, and never undo an entry

## Problem

An entry commits when all replicas have it, so any replica can take over. The open question was what happens to
entries that some replicas have and others lack when the primary changes. The primary must apply an entry before
it commits: the next checkpoint builds on it, and a thief starts on stolen tasks at once.

## Options

1. **The new primary's log wins** (the starting design). Backups apply only committed entries and truncate the rest.
   But the old primary has applied entries that it must now undo, and after a planned move it is still a backup.
   Its only way back is a full copy, during which the shard commits nothing. For a 1 GiB home that is seconds,
   against a goal of 100 ms. It also needs two states on every primary, or an undo log in every machine.
2. **Drain before a planned move.** The old primary stops appending, waits for its commits, then asks for the move.
   That is a second path beside the crash path, and option 1's problem remains for a primary that is deposed by
   the balancing of replicas.
3. **The longest log wins.** The new primary asks every backup for the entries that it lacks, and appends nothing
   before all have answered. Then the logs of the in-sync replicas are always prefixes of one another, no entry is
   ever undone, and every replica can apply an entry when it arrives.

Option 3 was built. It costs the same single round trip as option 1. A leaver's final checkpoint survives even if the
view that moves its shard overtakes it. A frozen replica (R12) needs no special state, since it has applied all that
it acknowledged. Neither of the others was built, so there are no measurements of them.

## What option 3 needed

- A copy holds the primary's state at its last index, which can be ahead of a backup. A learner that was promoted
  then could not supply the entries that this backup lacks. So promotion also waits until the commit index has
  reached the index of the copy.
- A node can be removed as a learner and added again between two views that its primary sees. The primary would
  then promote it because of a copy that it has dropped. `Learner::since` tells the two apart.
- Followers check the *term* (the epoch in which the primary last changed), not the version. Adding or dropping a
  backup therefore stalls nothing. Promotions still name the version (R6).

## Retransmission

A timer that resends data loads a slow TCP connection with duplicates, which makes it slower. Log entries, copy pieces
and channel payloads share one go-back-N window in which a timeout sends only an empty probe. Data is sent again only
after the receiver reports a gap.

## Deferred entries

A steal commits a transfer, a delivery, an acknowledgement and usually an idle checkpoint: 19 messages with two
backups. Only the transfer is on the thief's critical path. The other entries wait up to 1 ms for a batch, or until
the node sleeps (steal-tuning.md). Those of an active task shard now wait longer (steal-cost.md).

## Back pressure for a lagging learner

There were two mechanisms. Commits waited for a learner from one lease after its copy, which bounded no memory before then, and
then stalled the shard for the whole backlog. The solution service had its own throttle.

A flag that each writer checks would need every writer's cooperation. But all writers already limit their uncommitted entries, so
the primary only has to hold the commit index. An uncounted learner has a credit of 2 MiB, earns half of each byte of copy or log that
it acknowledges, and pays for each byte that commits. The retained log is thus at most 2 MiB, half of the copy and the writers' windows.
The price is that a silent learner stalls a busy shard until its eviction, as a silent backup does.

`lifeline-leaf-search run --nodes 4 --workers 2 5000000 --padding 200 --solutions FILE` writes 1.06 GB. Alternately, on 16 CPUs:

| Version | Seconds | Peak memory of a node, MiB |
|---|---|---|
| Deadline and throttle | 5.28, 5.24, 5.96 | 56, 57, 57 |
| Credit | 5.47, 5.41, 5.46 | 64, 61, 56 |
