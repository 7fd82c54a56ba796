# `lifeline status` did not say what a killed job had saved

**Found by** a model that tested 4558818.

**Symptom.** It said only that no member answered, against the manual.

**Cause.** Only `lifeline wait` read the directory after that error.

**Fix.** `status` adds the latest snapshot to the error, and prints the stored incumbent unless `--json` is given.

**Cost.** None.

**Test.** `test_status_names_the_saved_work_after_a_kill_of_all_nodes`.
