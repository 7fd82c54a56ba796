# A journal above 448 KiB was dropped

- **Found by.** A model that tested the [client journals](../client-journals.md).
- **Symptom.** `lifeline restart` lost all updates of the shard. Failed snapshots hastened that, since each attempt adds an object's state again.
- **Cause.** The only bound on its memory was to discard it.
- **Fix.** R136: an early snapshot, and backpressure. Large journals have their own file, so that they do not delay the small ones. Storage that cannot write a journal within the notice still loses it, with a warning.
- **Cost.** Up to 32 MiB for a node's primaries, and more snapshots. While snapshots fail, the clients of a node with full journals wait.
- **Test.** The scenarios of R136, and `test_restart_restores_thousands_of_updates_of_one_shard`.
