# A fallback from a damaged snapshot silently dropped restored updates

- **Found by.** A model that tested the [client journals](../client-journals.md) with real processes.
- **Symptom.** One bit of the first snapshot after a replay was flipped. The job fell back to the previous snapshot, and 100 restored registers were missing.
- **Cause.** A founder read only the `replay` file of the previous run. That run had started from the damaged snapshot, since only a loader verifies checksums, and so had none.
- **Fix.** The founder takes the latest replay over its snapshot from any run since that snapshot. Each replay includes the earlier ones over the same snapshot. For the root tasks it still reads only the previous run, so `--from-root` discards the journals.
- **Cost.** Up to two file look-ups for each run since the snapshot.
- **Test.** `test_fallback_from_the_first_snapshot_after_a_replay_repeats_the_replay`
