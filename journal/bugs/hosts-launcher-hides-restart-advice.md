# A killed `--hosts` job did not say that it needs `restart`

**Found by** a model that tested the merged fixes.

**Symptom.** When the same commands were run again, every launcher exited 1 with "no member of the job answers".

**Cause.** The founder stored the blocked end, but it is quiet under a launcher, and a launcher of `--hosts` printed no end of a run.

**Fix.** The first machine's launcher prints that cause and exits 75.

**Cost.** It still waits for the join timeout first, since the job may be running on the other machines.

**Test.** `test_first_launcher_of_a_killed_job_names_the_restart`.
