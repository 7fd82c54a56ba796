# Sessions expired while clients were held

**Found by** a model that read 4558818.

**Symptom.** After a restart that loaded for 150 leases, pending calls failed with `unknown_session`.

**Cause.** The loaded shards held the renewals, but went on counting idle intervals.

**Fix.** No session expires while clients are held.

**Cost.** None.

**Test.** `ClientWaits.SessionDoesNotExpireWhileAShardIsUnloaded`.
