# An outdated or lost job.json hid the client journals

- **Found by.** A model that tested the [client journals](../client-journals.md) with real processes.
- **Symptom.** After a backup was extracted over the job, or `job.json` was lost, `lifeline restart` restored none of 100 registers, although their journals were intact.
- **Cause.** The founder read the records and the replay of the run that `job.json` names: an earlier run, or none.
- **Fix.** It reads those of the latest run that has started, which is the latest with a marker or `no-marker`, unless `job.json` names a later one.
- **Cost.** One more directory listing for each run after the one that `job.json` names.
- **Test.** `test_restart_replays_a_run_that_job_json_does_not_name`, for both faults
