# The report and the Slurm logs were writable by the group

**Found by** a model that tested e13a3b1.

**Symptom.** With umask 002 and `lifeline share`, any member of the group could write to both.

**Cause.** They were created with the umask alone.

**Fix.** `report` and `submit` add 022 to their umask. The node's command restores the user's.

**Cost.** None.

**Test.** `test_report_is_not_writable_by_the_group`, `test_output_of_slurm_needs_no_disk_and_logs_are_not_writable_by_the_group`.
