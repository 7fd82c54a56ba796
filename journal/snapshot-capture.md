# Snapshots that finish

## Problem

Release 0.1 kept a capture only on the primary that took it. Its tests had kilobytes of state, so a snapshot was over before the next view. With a
table of 10^7 entries (335 MB) and slowed writes:

| Case | Release 0.1 | Now |
|---|---|---|
| 10 MB/s per node, a join or leave every 5 s (now: every 2 s) | 9 of 9 snapshots failed, with nothing on standard error | 12 of 12 saved |
| 20 MB/s, seven of eight nodes get their notice, the eighth 0.5 s later | No snapshot | Saved after 2.9 s, and the final one after 5.8 s |
| Ctrl-C on a full disk, or a final snapshot above 60 s | "The job is suspended", and a resume from the root tasks | The job says why and keeps running |
| Ctrl-C while tasks update objects | Acknowledged updates were taken back | None is |

The figures are from `benchmarks/snapshots/measure_snapshots.py`, on one 32-core machine that other builds kept fully loaded.

## The capture is a log entry (R19)

Two entries describe a shard's part of a snapshot: `capture`, and `capture_receipt` with the file section that holds it. Every replica captures at the
first, and releases at the second. A primary derives its work from its own log, so a change of primary needs no code. The wave collects the receipts.

The rule of release 0.1 that only a term from before the snapshot may capture turned out to be unnecessary. A primary that knows the snapshot appends the capture first.
So a log without it has no entry of such a primary, and a successor may capture it later.

| Option for a learner that is promoted during a snapshot | Verdict |
|---|---|
| Delay the promotion until the shard is written | A leave would wait for the disk, and miss its notice. |
| Promote it without the capture, and let any holder write | If half of the nodes leave, one replica set in eight loses all holders. |
| Send the held capture after the state | Chosen. It doubles that copy, and stops as soon as the receipt arrives. |

A held capture has several readers: the writer, and each learner. Caching its encoded pieces would have needed no change in the machines, but holds a second
copy of every large value. So captures got `clone()`, which copies one pointer per page.

The price: backups now also encode their partial result, and keep the old version of changed pages.

Not built: resuming one shard in the middle. Replicas yield different pieces for the same state, since hash order and page layout differ. So a shard
is never saved if [no replica stays](bugs/shard-outlasts-its-primaries.md) for its write time. That shows as a stale snapshot.

## No timeout while bytes are written

Removing the timeout altogether would let one hung mount block all later snapshots and all deletions of shards. Instead the store counts progress, and a node fails the
snapshot after 60 s without any. One `fsync` of a gigabyte would look like a stall, so the writer syncs every 8 MiB. Any node reports its failure in
`RecoveryState`, which ends the snapshot at once and gives `status` the cause.

The next snapshot starts no sooner than one write time after the end of the last. Starting one interval after the end would give a lower age on very slow storage, but
no bound on the share of time in which captures are held.

## Two pauses of the network thread, found by reading

- The writer encoded pieces until the store was congested. A fast disk never is, so one poll could encode the whole node. One call now encodes 256 KiB.
- All outboxes were encoded at the capture, as one piece. They are now shared, and encoded piece by piece.

## One file per node

Release 0.1 chose a file per shard, because a node's shards change during a snapshot. With receipts the manifest names a section for each shard, so a node
appends to one file, and abandoned sections do no harm. After a write error the file is cut back to its last completed section, which a manifest may name.

## The final snapshot (R20)

`is_final` holds from the start of a snapshot of a stopping run until it fails or the run no longer stops. No object request is executed meanwhile. A suspension
needs no "cancelled" state: it stays requested, the job runs between the attempts, and the first success ends the run.

Release 0.1 wrote two snapshots when all nodes left, and began the final one with a quarter of the notice left. Now the first is the final one. The price is that clients wait
while the last nodes wait for a replacement.

## The late eighth notice (R21)

"No handover when no node stays" does not solve it. In the first 0.5 s one node does stay. It is already a replica of three eighths of the shards, becomes their only one in the
first view, and must then write 126 MB or more by itself.

| Option | Verdict |
|---|---|
| Delay the handover by a second when most nodes leave | Solves 0.5 s, and not 2 s. |
| Let backups write | Needs commit notices and receipts from backups. |
| Keep the leavers as primaries until one snapshot is saved, while the copies proceed | Chosen. It costs the leavers one write time. |

The threshold is a quarter of the members: if more stay, they need at most four times the usual write time. A reclaim of half of the nodes is unaffected. Notices arrive over several
views, each of which moves primaries to those who seem to stay, so the view that crosses the threshold spreads the primaries again. A leaver stops waiting at three quarters of its timeout.

## Cost

Three nodes hold 1.1 GB of small entries each, and their tasks insert into random pages. Intervals of 4 s alternate without and with a snapshot of 309 MB, on a local disk.

| Pair | CPU seconds per node, without; with | Write time, s | Longest pause of updates, ms, without; with |
|---|---|---|---|
| 1 | 1.78; 2.12 | 0.69 | 9; 30 |
| 2 | 1.89; 1.96 | 0.90 | 10; 25 |
| 3 | 1.82; 2.16 | 0.93 | 13; 16 |
| 4 | 2.02; 2.17 | 0.89 | 9; 28 |

So a snapshot costs 0.2 CPU seconds per node, and its age stays below the interval plus 1 s. Peak memory rose from 1,106 to 1,120 MB. With four times the insertions, three pairs of 10 s differed
by 0.1, 0.4 and 1.5 CPU seconds; the last was the first snapshot, while the job's rate was still rising.

## Churn, late notices and restores on real processes

`benchmarks/snapshots/measure_snapshots.py CASE` runs real processes with one worker each, slows their snapshot files with a preloaded library, and checks the
exact result. These figures are from one host with 32 cores that other work kept overloaded, so the times are noisy.

| Case | Job | Result |
|---|---|---|
| `churn` | 340 MB on 8 nodes at 10 MB/s each, a join or leave every 2 s for 120 s | 12 of 12 snapshots saved |
| `late-notice` | 330 MB on 8 nodes at 20 MB/s each; the eighth gets its notice 0.5 s after the others | The final snapshot after 2.8 s |
| `cost --scale 2.3` | 0.9 GB per node on 3 nodes, changing in random pages; local disk | A snapshot takes 1.2 to 1.7 s and 0.2 to 0.6 CPU seconds per node, which is at most 1% of one core at the default interval. Updates pause for up to 42 ms. |
| `restore` | 965 MB onto 24 nodes with 200 MB each, at 20 MB/s each, so 2.0 s to read in parallel | From the start of the nodes after a kill: the first task after 1.8 s, and every shard loaded after 4.1 s. No resuming node exceeds 156 MB. |
| `leave` | 3 of 6 nodes leave, with 1 GiB of objects each | All had exited after 4.3 s at a load average of 47, and after 6.1 s in an earlier run at a higher one. |
