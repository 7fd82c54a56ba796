# A superseded run stored its failure without the fence

**Found by** a model that read the code.

**Symptom.** A node was paused during the job's third crash, and `lifeline restart` reopened the job. The node continued and stored
`task_crashed`, which ended the reopened job. A `--seed` node on the shared directory did the same with a cancellation.

**Cause.** Each caller of `record_result` had to ask for the fence of R65, and only one did.

**Fix.** A result document carries its run's number, and `JobDirectory` fences every failure and cancellation by it. `lifeline cancel` is a
request for the job and not for a run, so it repeats its write for the later run.

**Cost.** Two more reads of the directory for such a write.

**Tests.** `test_third_crash_in_a_superseded_run_does_not_fail_the_job` and
`test_seed_member_stores_no_cancellation_of_a_superseded_run_in_the_shared_directory`.
