# A backup could not replace the lost solution file of a finished job

**Found by** a model, as a lead. Another reproduced it with real processes.

**Symptom.** A finished job lost its solution file, and a backup of the suspended job was extracted over it. Nodes exited 1 with "is missing",
and `lifeline restart` refused, because `result.json` had survived the extraction.

**Cause.** No command reopened a finished job.

**Fix.** `lifeline restart` does if the solution file is missing or changed, and the partial file of the listed snapshot exists. A job deletes
its own partial files at its end, so one whose solution file was merely moved away stays finished. The old result is renamed, not deleted.

**Cost.** The command reads a changed solution file twice.

**Also checked.** A backup without a snapshot was run beside the job, elsewhere, after a transfer, and over the suspended and the finished job.
Each gave the exact answer and left the original resumable, or exited 1 and deleted nothing where the extraction had replaced the only
partial file with a shorter one. That follows from the rule that saved work never starts over by itself.

**Test.** `test_backup_resumes_over_a_finished_job_that_has_lost_its_solution_file`.
