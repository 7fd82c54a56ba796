# An earlier leaver ended the final snapshot that its copies had delayed

Found by a model with real processes.

**Symptom.** 4 nodes held 256 MiB on links of 20 Mbit/s. One left, and the others got their notice during the copies. The run ended without a final snapshot.

**Cause.** The view with the last notice cancels the copies, but their pieces are already queued, and the captures wait behind them. The snapshot took 7.3 to 7.4 s. With 3 s between the
notices, the first leaver reached 95% of its own after 6.6 s, and ended the run for all.

**Fix.** That leaver exits alone if the members with later notices keep the quorum and every shard (R93). The clients' updates are in their [journals](../client-journals.md) in any case.

**Not fixed.** The delay itself. Each running copy may have one piece in flight, so a limit in time would need one scheduler for all copies of a node, and would change the order of R52.
`KnownDelays.QueuedCopiesDelayNoFinalSnapshot` is an expected failure. Two changes were built and not kept, since neither reaches its limit of 1 s:

| Change | Final snapshot in three simulated seeds |
|---|---|
| None | 2.29 to 2.36 s |
| A view drops the pieces in `FlowControl` for a node that is no learner any more | 1.78 to 1.83 s. The other pieces are already in the network. |
| In addition, a late link has 64 KiB in transit instead of 256 KiB | 1.56 to 2.93 s |

**Cost.** That leaver exits 1 instead of 75, and its successors write its shards again.

**Test.** `SnapshotRules.R93EarlierLeaverDoesNotEndTheFinalSnapshotOfTheOthers`, which failed in all seeds before the fix.

Two related leads lose no update. A replacement that crashes before the manifest leaves the journals that the leavers wrote at their notice:
`ClientJournals.R88CrashOfAReplacementBeforeTheFinalSnapshotKeepsTheUpdates`. By reading, a straggler's early request for a suspension takes effect only after the final snapshot, or as R92 permits.
