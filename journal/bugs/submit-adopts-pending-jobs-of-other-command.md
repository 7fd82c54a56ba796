# `submit` printed the answer of an earlier command

**Found by** a model that tested e13a3b1.

**Symptom.** With only pending jobs, `submit` was interrupted and run with a corrected problem. It adopted the old jobs, and printed their
result.

**Cause.** Another command was refused only once `job.json` existed, and the name of the Slurm jobs covers only the directory.

**Fix.** `submit` exits 2 while Slurm has jobs of another command, or of a deleted directory with that path. If it has adopted any job, a
node checks the result's fingerprints.

**Rejected.** A job name that covers the command would hide the old jobs, which would still start their problem in the directory.

**Cost.** One more call of `squeue` at the first submission. After deleting a directory, its jobs must be cancelled, also for the same
command.

**Test.** `test_queued_jobs_of_another_command_are_not_adopted`.
