# Clients were answered before the restored shards had backups

- **Found by.** A model that read the code.
- **Symptom.** One crash after the first reply of a resumed job could lose the run and the update.
- **Cause.** R78 held clients only until each shard was loaded, on one node.
- **Fix.** R135.
- **Cost.** Clients also wait for the first copies.
- **Test.** `R135ClientWaitsForTheBackupsOfRestoredShards`, `test_crash_after_the_first_reply_of_a_resumed_job_loses_no_update`.
