# A transfer into the directory of a new job mixed two jobs

**Found by** a model that tested e13a3b1.

**Symptom.** A node founded a job before any file of a transfer had arrived. It then took the copied `end.json` for its own, or overwrote
the copied snapshot, with no error.

**Cause.** Both jobs use `run-1` and `snapshot-1`. A second nonce in the run's directory stopped only deletions.

**Fix.** A run with two nonces writes no snapshot file and ends, and no founder starts on such a directory. The error says to copy the job
into an empty one. A founder that refuses an incomplete copy removes its nonce, so that the rest can still arrive.

**Cost.** The new job stops, with an error. It cannot go on, since the transfer has replaced its files. One listing for each snapshot file.

**Test.** `test_job_that_is_copied_over_a_new_one_is_refused_and_stays_whole`.
