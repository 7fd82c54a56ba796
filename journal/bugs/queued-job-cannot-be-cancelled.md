# `lifeline cancel` failed while all Slurm jobs were pending

**Found by** a model as tester of the operator's tools.

**Symptom.** It exited 1 with "no job has started", and the jobs stayed queued.

**Cause.** It stored a cancellation only for a run.

**Fix.** In the directory of a submitter it stores one for run 0, which ends the submitter. `lifeline restart` deletes it. There is no cost.

**Test.** `test_cancel_ends_a_submission_whose_jobs_have_not_started`.
