# The cancellation of a replaced run of `--seed` members ended the new run

**Found by** a model as tester, with real processes.

**Symptom.** Members with seeds on the shared directory restarted twice, and `lifeline restart` replaced their run. Their cancellation was stored
in `result.json`, and the new run exited 1.

**Cause.** Such members number their runs without a claim, and the fence compared only numbers.

**Fix.** R132: the document carries the nonces of its runs, and is fenced as the latest of them that the directory has.

**Cost.** The field `run_nonces` in the document of a failure or cancellation, with 19 bytes for each run.

**Test.** `WriteFence.R132UnclaimedRunNumberDoesNotPassTheFence`.
