# A backup could not replace the lost solution file of a finished job

**Found by** a model, as a lead. Another reproduced it with real processes.

**Symptom.** A finished job lost its solution file, and a backup of the suspended job was extracted over it. Nodes exited 1 with "is missing",
and `lifeline restart` refused, because `result.json` had survived the extraction.

**Cause.** No command reopens a finished job, and no message said how to go on.

**Fix.** `lifeline restart` still refuses and changes nothing. Its message and the documentation name the step that resumes the backup: moving
`result.json` out of the job directory.

**Failed attempt.** The command reopened the job if the solution file was missing or changed and a partial file of the listed snapshot existed.
A model as tester showed that such a file does not identify a backup. Upgrades and copies leave one, so a job whose solution file the user had
edited was reopened and overwrote it. Backups of release 0.1, and those whose snapshot precedes the takeover, were still refused. It was removed.

**Cost.** None.

**Also checked.** A backup without a snapshot was run beside the job, elsewhere, after a transfer, and over the suspended and the finished job.
Each gave the exact answer and left the original resumable, or exited 1 and deleted nothing where the extraction had replaced the only
partial file with a shorter one. That follows from the rule that saved work never starts over by itself.

**Test.** `test_backup_resumes_over_a_finished_job_that_has_lost_its_solution_file`.
