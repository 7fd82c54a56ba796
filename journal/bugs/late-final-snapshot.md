# A final snapshot that missed the notice lost acknowledged updates

- **Found by.** It was a documented limit. A model that tested e13a3b1 showed it with real processes.
- **Symptom.** All nodes left with 100 MiB on storage of 2 MB/s, and all 196 acknowledged updates were lost.
- **Cause.** Only a complete snapshot saved the clients' updates.
- **Fix and cost.** [Client journals](../client-journals.md), which `lifeline restart` replays.
- **Open.** The job waits for that command. A replayed update can be [skipped](replay-skips-update-after-task.md) or [overwritten](repeated-task-overwrites-replayed-write.md).
- **Test.** `test_leave_of_all_nodes_on_slow_storage_loses_no_update`. `test_job_resumes_by_itself_after_a_leave_on_slow_storage` is an expected failure.
