# A job whose nodes were all killed could not be cancelled

**Found by** a model that tested e13a3b1.

**Symptom.** `run` called it suspended, but `wait` and `cancel` exited 1.

**Cause.** The tool knew a suspension only from `end.json`.

**Fix.** A job is suspended if no contact's address has a process of the job, and the contact file is unchanged for 5 s. `cancel` then ends
it, and `wait` exits 75 at its timeout.

**Rejected.** If the launcher wrote `end.json`, it could end a run that has other members.

**Cost.** `wait` exits 75 where it exited 1. Contacts on hosts that are down may only be paused, so that job needs `lifeline restart` before
`cancel`.

**Test.** `test_job_whose_nodes_were_all_killed_is_suspended_and_can_be_cancelled`, `test_job_whose_nodes_are_paused_is_not_suspended`.
