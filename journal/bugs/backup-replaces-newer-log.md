# A backup silently replaced a newer client log

**Found by** a model that tested 4558818.

**Symptom.** A backup that was younger than the latest snapshot was extracted over the job. The job resumed with 43 registers at the backup's value
and 17 at the latest one.

**Cause.** The older log is consistent in itself, and a replay took every gap for requests that were never acknowledged.

**Fix.** A confirmed log that the index does not name shows that the index is older, so the founder names the logs that may be older too. And each
record has the number up to which its shard's records were durable, so a gap below that fails the replay. Counting every gap was wrong: a member
without the directory can lose one write and deliver the next.

**Cost.** 8 bytes in each record. If only `log-index` is replaced by an older one, the job needs `lifeline restart` although nothing is lost. A backup
that replaces all logs and the index is a consistent earlier state, which [only a later run can show](backup-replaces-all-newer-logs.md).

**Test.** `test_logs_from_a_backup_are_refused_beside_a_newer_log`, `ClientLogFileTest.R211LogFromABackupIsNamedBesideANewerLog`,
`ShardLogTest.ReplayReportsAGapInTheRecordsThatWereDurable`.
