# A full /tmp made `submit` exceed its limit

**Found by** a model that tested e13a3b1.

**Symptom.** It cancelled its healthy jobs, and submitted 16 for a limit of two.

**Cause.** Slurm's output went to a temporary file, and its commands exit 0 when that write fails.

**Fix.** The output goes to a file in memory.

**Cost.** None.

**Test.** `test_output_of_slurm_needs_no_disk_and_logs_are_not_writable_by_the_group`.
