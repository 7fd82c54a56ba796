# Without a shared directory, the loss of most voters ends the job

**Found by.** The model that wrote the restarts, which documented it.

**Symptom.** Three of five nodes were killed, in a job with `--seed` members. If the founder survived, it exited 75 and asked for `lifeline restart`. The other survivors kept trying to join.

**Cause.** A run is replaced either by a decision of its voters, or by an exclusive creation in the job directory. Here neither is available to all survivors.

**Why it stays open.** This was analyzed, and no code was tried. Two groups of survivors that cannot reach each other see the same exits, so each would found a run and answer clients. Nor can the
founder's directory decide: the run may have continued on `--seed` members that it no longer knows. Such a job has no snapshots, so starting it again repeats no more work than a restart would.

**Test.** `test_job_with_seed_members_restarts_after_the_loss_of_most_voters`, an expected failure. So is `test_seed_member_that_is_cut_off_at_the_end_learns_the_result`:
once the others have exited, no process can tell that member the result. No fix of that was tried.
