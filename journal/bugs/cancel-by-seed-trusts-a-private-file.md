# `cancel --seed` exited 0 although the job directory had no end

**Found by** a model that paused or killed nodes while it cancelled jobs.

**Symptom.** The only node with the job directory was paused, and then evicted. `lifeline cancel --seed` exited 0, and the other members exited as cancelled. The paused node continued, and resumed the job by itself.

**Cause.** A `--seed` member reported the end as stored once its own directory had it, if its view listed no node with the job directory. No later run reads that file.

**Fix.** A `--seed` member confirms an end only if its directory has the nonce of the run and that `result.json`, so it is the shared one. Otherwise the members still stop, and the tool exits 1.
It asks for `lifeline cancel --job-dir DIR`.

**Cost.** If that directory is gone for good, the tool also exits 1, after its timeout.

**Tests.** `test_cancel_by_seed_fails_without_a_member_with_the_directory`, `test_seed_member_stores_no_cancellation_of_a_superseded_run_in_the_shared_directory`.
