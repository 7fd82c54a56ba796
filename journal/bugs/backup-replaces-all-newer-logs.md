# A backup that replaced all newer client logs took back updates

**Found by** a model that extracted backups of running jobs over their directories.

**Symptom.** 4 of 25 runs lacked the last three or four acknowledged updates, without a warning. In one of them, a second run had started before the extraction.

**Cause.** No snapshot followed the backup, so each later update was an append to a log that the backup has too. The extraction replaced it by a shorter, consistent file.

**Fix.** Only for the case with a second run. A founder stores the confirmed size of each log in its `replay-plan`, and later founders refuse a shorter log until `lifeline restart`.
The size that it replays would not do: a power loss can drop a group that served no reply.

**Cost.** Each founder reads the plans of the runs since its snapshot. The plan is not synced, so a power loss can disable the check.

**Still open** without a second run. The directory then has exactly the names and contents that it had at the backup, which is also what a crash at that moment leaves. The options were reasoned, and none was built.

| Option | Why not |
|---|---|
| Rename a marker to the log's size after each group, since an extraction removes no name | It would work. But each group changes the run's directory, which all nodes share and NFS clients cache, and `cp` and `rsync` of a running job would fail on the vanished marker. |
| Create such a marker once a second | The lost updates of these runs were within 0.1 s. |
| Compare the log's inode or change time | Restoring an intact log, as the error messages advise, looks the same. |

**Test.** `RestartPointTest.R211LogThatIsShorterThanALaterRunHasFoundItBlocksTheStart`, and the expected failure `test_backup_that_replaces_all_newer_logs_is_noticed`.
