# The job stays paused after late replacements have taken over

**Found by** a model that checked a record of clients' requests.

**Symptom.** All nodes got a notice of 10 s, and the final snapshot took longer. Replacements started after 8 s and copied every shard, and the
leavers exited 0. No task completed and no client was answered until the snapshot was written, 81 s later. The replacements then ended the run,
loaded the snapshot in a new one, and failed the pending request with `unknown_session`. Meanwhile `status` showed a running job with busy
workers, and `--timeout-s` did not end the client's wait. No data was lost. With replacements after 6 s, the job continued at once.

**Cause.** At three quarters of its notice, a leaver requests a suspension (`Lifecycle::poll_leave`). Nothing withdraws the request, so
`View::is_stopping` stays true after `is_vacating` has ended. The snapshot stays final, which pauses the workers and holds all requests.

**Fix.** R123: the view that ends `is_vacating` drops the leavers' suspension, so the running snapshot stops being final in that view. The coordinator
ignores repeats of the request, and a straggler forgets its own. An interrupt now replaces the leavers' suspension; it would have been withdrawn with it.

**Cost.** None is known.

**Tests.** `test_job_continues_after_a_takeover_by_late_replacements`, which is skipped if the replacements miss the notice, and `ClientRules.R123*`.
`ClientJournals.R92LeaversWaitForFrozenHoldersUntilTheEndOfTheNotice` expected the suspension, and now expects that the returning holders finish the run.
