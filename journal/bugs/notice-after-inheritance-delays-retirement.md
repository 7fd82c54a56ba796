# A leaver retains a shard that it has just inherited

Found by a model in the simulator, and not tried on real processes.

- **Symptom.** On slow storage, the oldest staying node got its notice every second. In 8 of 20 seeds, `shard count` failed: a retiring shard was not deleted within 2 s.
- **Cause.** On slow storage a leaver keeps its primaries for up to 1 s, and R125 lets no other retained leaver inherit them. A node whose notice arrives just after the handover
  has already inherited the shard. In the trace, it had sent the chunks. It stopped the move of the partial result, and kept the shard for its own second.
- **Extent.** Of 20 seeds each, 20 fail with a notice every 1000.2 ms, 7 with 1000 ms and 3 with 500 ms. None fails with 490, 510, 950, 990, 1010 or 1050 ms.
  By reading, the window is the time to drain the shard, so it grows with the result, and chunks beyond the first 4 MiB wait too. No other check failed first.
- **Fix.** A node continues to drain the retiring shards whose primary it was before its notice. The move of a result still yields to the copies for which its exit waits.
- **Test.** `SnapshotRules.NoticeAtTheEndOfTheRetentionPeriodDelaysNoRetirement`
