# Clients were answered before the restored shards had backups

- **Found by.** A model that read the code.
- **Symptom.** One crash after the first reply of a resumed job could lose the run and the update.
- **Cause.** R78 held clients only until each shard was loaded, on one node.
- **Fix.** R135 held clients until every restored shard had its backups. The client log made it unnecessary, since a crash in that interval now costs only a restart. It was deleted when it kept clients waiting for minutes on links of 1.5 MB/s.
- **Cost.** Clients also wait for the first copies.
- **Test.** `WriteToARestoredShardWithoutBackupsSurvivesACrash`. It was not reproduced with real processes.
