# Announced leaves on slow links lost acknowledged updates

- **Found by.** The simulator, and then a model that tested e13a3b1 with real processes.
- **Symptom.** Five of eight nodes left with 300 MiB on links of 1.5 MB/s, and 2,768 of 2,784 acknowledged increments were lost.
- **Cause.** The first copies missed the notice, so the run lost a shard. Nothing else held the updates since the snapshot.
- **Fix and cost.** [Client journals](../client-journals.md), which `lifeline restart` replays.
- **Open.** The shard is still lost, and the job waits for that command. An automatic replay was withdrawn, and [a deferred one](../deferred-journal-replay.md) rejected.
- **Test.** `test_leavers_on_slow_links_lose_no_update`. `HandoverOrder.WritesOnLinksOf4MegabytesPerSecondLoseNoShard` covers a handover under writes.
