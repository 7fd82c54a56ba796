# `cancel` confirmed the end of a job that ran on

**Found by** a model that tested the first version of the job ids.

**Symptom.** Only `--seed` members remained, none of them in the contact file. `wait` exited 75, and `cancel` exited 0.

**Cause.** The new rule for killed jobs took a stale contact file for the exit of all members.

**Fix.** A run records that it has had such a member, and the rule then does not apply.

**Cost.** A killed job of that kind needs `lifeline restart` before `cancel`. At first only this note said so, and a model that followed the advice after a full disk found `cancel` failing for good. Its error now names that step.

**Test.** `test_job_that_has_moved_on_to_seed_nodes_is_not_taken_for_suspended`.
