# A missing replay file silently dropped restored updates

- **Found by.** A model that tested the [client journals](../client-journals.md) with real processes.
- **Symptom.** The run after `lifeline restart` restored 100 registers, answered only a monitor, and was killed. From a copy without its `replay` file, the job started without them.
- **Cause.** The waiver had lifted the earlier marker, the run had none of its own, and nothing recorded that it had a replay.
- **Fix.** `no-marker`, whose own absence blocks the start, now says so. A founder that cannot read the replay of such a run exits 1 and names the file, until `lifeline restart` accepts the loss.
- **Cost.** One more sync at the start of a run that replays. Earlier releases ignore the contents of `no-marker`.
- **Test.** `test_missing_replay_file_blocks_the_start_after_a_run_without_a_marker`
