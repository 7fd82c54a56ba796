# A refused node start discarded the failure of the live run

**Found by** a model as tester, with real processes.

**Symptom.** A node without `--seed` was refused on the directory of a founder that had left. A `--seed` member on that directory later stored no
failure or cancellation, and exited 75 without the cause.

**Cause.** A regression of the fence for members with seeds. The refused node had claimed the next run, and the fence took every claim for a
successor.

**Fix.** R132: claims do not count if none has started and the latest was refused. A member with seeds whose run is superseded stores its end as
`result-JOB_ID.json` and reports it, as it does in the directory of any other job.

**Cost.** One more read of the directory for a failure or cancellation.

**Limit.** By reading: `lifeline restart` reopens a refused run without a claim, so a write that has begun before it can take effect until the
next founder's claim. The command must then be repeated.

**Test.** `test_refused_node_start_does_not_fence_the_cancellation_of_the_live_run`.
