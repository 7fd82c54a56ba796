# A restart through a bind mount changed the job id

**Found by** a model that tested the first version of the job ids.

**Symptom.** `wait --seed` lost the job at that restart.

**Cause.** Any other path counted as a copy.

**Fix.** With the same inode number, a directory is a copy only if another one is at the recorded path.

**Cost.** A block-level clone keeps the id on a machine that does not see the original.

**Test.** `test_job_id_survives_a_restart_and_changes_in_a_copy`, with a renamed directory.
