# A copy of a job could not get its own solution file

**Found by** a model as tester of the operator's tools.

**Symptom.** The documented `--solutions NEW` for a copy exited 1 while the original was suspended.

**Cause.** The copy took the marker beside the original's file for its own.

**Fix.** A job whose partial file is in its directory, and whose directory has another path than the recorded one, takes the requested path. There is no cost.

**Test.** `test_copy_writes_to_a_new_path_beside_its_suspended_original`.
