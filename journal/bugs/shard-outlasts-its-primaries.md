# A shard whose primary never stays for its write time is never saved

Found by reading, and then shown on real processes. Fixed if a replica of the shard stays for its write time. Open if none does.

**Cause.** Every change of a primary discarded its write: a leave, a crash, and also a move to a joiner, after which the former primary is alive. A section that was complete
but not yet synced was lost too, because only the primary could append its own receipt. A joiner is the least loaded node, so it inherits the shards of the leaver that it
replaces. One node that was replaced again and again thus prevented every snapshot, while all others stayed and had nothing to write.

**Fix.** A receipt is now a message to the current primary, so any holder of the capture can write it. A manifest already names the writer of each section, so the format is the same.

- R165: a former primary finishes the shard that it has begun.
- R166: an idle backup writes a shard whose primary it has seen change three times. One leave can cause two changes, and should not triple the writes.
- R167: a backup of an idle shard does not learn the commit index, so it may write a capture that is later lost. The primary therefore compares log indices. Each successor appends
  the capture before any other entry, to a prefix of its predecessor's log, so equal indices mean equal states. A node ignores the completions of its earlier id for the same reason.

No view waits for these writes, so leaves are unchanged. While leavers must save a snapshot within their notice (R21, R79), only primaries write.

**Measurements.** Four nodes of `lifeline-state-search` hold 16 MB and write 0.4 MB/s each, through `benchmarks/snapshots/slow_storage.cpp`. Each figure is one run on a loaded machine.
After each saved snapshot, the nodes were killed, and new ones resumed with the exact result.

| Changes during the snapshot | Before | Now |
|---|---|---|
| None | 11.4 s, 16.1 MB written | 11.4 s, 16.7 MB |
| One node is replaced once | 12.0 s, 16.3 MB | 11.6 s, 16.3 MB |
| A fifth node joins or leaves every 2 s | 15.4 s, 23 MB | 11.3 s, 20 MB |
| The newest node is replaced every 2 s | Not saved in 60 s | 16.7 s, 25 MB |
| The oldest node is replaced every 2 s | Not saved in 60 s | 36.8 s, 52 MB |

**Cost.** Duplicate sections take disk space and bandwidth. Up to 16 queued pieces of a duplicate precede that node's next write, which may be a manifest or a final snapshot.
A node holds one capture beyond the deletion of its replica.

**What remains**, and what was tried:

| Option | Result |
|---|---|
| A leaver keeps its primaries for up to three quarters of its notice while a snapshot runs | Built on top of the fix, and reverted. With the oldest node replaced every second, it saved after 24 s instead of 41 s; at 0.1 MB/s neither saved in 60 s. It adds at most 6.5 s to a primary's time, and the leaver's tasks wait that long: the simulator's `shard count` check failed. |
| Continue the predecessor's section | Not built. Replicas yield different pieces for one state, and a manifest names one section for each shard. It needs a canonical order of every capture, and a new format. |

**Tests.** `SnapshotRules.R165*` and `R166*` fail without the fix, and `R167*` covers the check of a receipt. 4,000 fresh seeds and 1,500 with `--overlaps` pass,
also in a build whose backups write after zero changes; there a primary accepts the receipt of another node in half of the seeds.
`SnapshotRules.NodesThatStayShorterThanTheWriteTimeOfAShardSaveASnapshot` is an expected failure. Its first version gave half of its notices to nodes that were already leaving, so the job
grew until a snapshot was saved. It now waits for each exit.
