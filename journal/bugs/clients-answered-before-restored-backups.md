# Clients were answered before the restored shards had backups

- **Found by.** A model that read the code.
- **Symptom.** One crash after the first reply of a resumed job could lose the run and the update.
- **Cause.** R78 held clients only until each shard was loaded, on one node.
- **Fix.** R135.
- **Cost.** Clients also wait for the first copies.
- **Test.** `R135ClientWaitsForTheBackupsOfRestoredShards`. It was not reproduced with real processes.
