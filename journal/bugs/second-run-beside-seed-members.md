# A restart deleted the file of a run that continued on seed members

**Found by** a model that tested e13a3b1.

**Symptom.** The founder had left, and `--seed` members ran the job. A node on the old directory called the job suspended and asked for
`lifeline restart`. The next run deleted the live run's partial file.

**Cause.** The directory held only a precautionary marker, and nothing said that the run could continue elsewhere.

**Fix.** The contact file says that the run has such members. A founder then says so and advises `--seed`. After `lifeline restart` it
treats the earlier partial files as another job's.

**Cost.** Such a restart leaves the old partial file.

**Test.** `test_run_on_seed_members_survives_a_restart_on_the_abandoned_directory`.

A second run without `lifeline restart` did not reproduce: the precautionary marker stops it, also if the founder leaves at once.
`test_no_second_run_starts_beside_a_job_that_has_left_its_directory` shows that. No member can reach the directory, so `restart` cannot see the run.
