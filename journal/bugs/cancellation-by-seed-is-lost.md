# A cancellation was lost, or undid a restart

**Found by** a model that read the fixes of two earlier bugs.

**Symptom.** `lifeline cancel --seed` exited 0, but the job ran on if the writer paused or crashed before `result.json` existed. A late write of a cancellation also ended a refused job that `lifeline restart` had reopened.

**Cause.** The tool believed the view that ended the run. `restart` claimed no run after a refused one, so it revoked no pending write.

**Fix.** The tool subscribes to a member with the job directory, and waits for its word that the result is stored. If a later run appears instead, it cancels that too; without either, it exits 1. `restart` claims a run after a refusal.
Letting the superseded writer cancel the later run was rejected, because that run may follow a `restart`.

**Cost.** `cancel --seed` waits for one durable write. A restart after a refusal adds one to `run_count`.

**Tests.** `test_cancel_by_seed_also_ends_the_run_that_has_revoked_its_result`, `test_cancel_by_seed_fails_if_the_writer_crashes`, `test_late_cancellation_does_not_undo_the_restart_of_a_refused_run`.
