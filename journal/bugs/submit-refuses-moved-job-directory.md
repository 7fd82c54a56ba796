# `submit` refused a job directory that had moved alone

**Found by** a model that tested the fix for moved projects.

**Symptom.** It exited 2 with "another command".

**Cause.** The recorded path of the program had become relative to the directory's parent.

**Fix.** The absolute command is recorded too, and either may match.

**Cost.** None.

**Test.** `test_same_command_takes_over_in_a_moved_job_directory`.
