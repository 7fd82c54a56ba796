# Leavers suspended just before a shard's paused replicas returned

Found by a model with real processes.

**Symptom.** Of 7 nodes, the three replicas of an object shard were paused for 12.2 s, and the others got their notice after 4 s. The run suspended without a snapshot, and the clients' updates were lost.

**Cause.** At three quarters of the notice, the leavers ask for a suspension. The coordinator granted that at once if no snapshot could start, although the frozen holders could still return.

**Fix.** It waits for them until 95% of the notice (R92). Holders that return later write their [client journals](../client-journals.md).

**Cost.** Such leavers exit 2 s later.

**Tests.** `ClientJournals.R92LeaversWaitForFrozenHoldersUntilTheEndOfTheNotice`, which failed in all seeds before the fix, `R88FrozenHoldersThatOutlastAllOtherNodesKeepTheUpdates`, and
`test_paused_replicas_that_outlast_all_other_nodes_lose_no_update`.
