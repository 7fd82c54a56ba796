# A slow upload expired the session of a live client

- **Found by.** A model that tested the renewal of sessions.
- **Symptom.** Clients on links of 4 Mbit/s got `unknown_session` for a write of 15 MiB that followed a large result.
- **Cause.** The renewal waited on the data lane behind the upload, so the shard took the client for a killed one.
- **Fix.** It takes the control lane. It releases no reply, so it may overtake the batches.
- **Cost.** None.
- **Test.** `UploadingClient.RenewsItsSessionOnTheControlLane`
