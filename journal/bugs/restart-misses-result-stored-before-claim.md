# `lifeline restart` missed a result that was stored while it ran

**Found by** a model that read the code.

**Symptom.** If a cancellation was stored during the command's probe, it said "the job is running". If it was stored between the probe and the
claim, the command exited 0 and the job stayed cancelled.

**Cause.** The probe took a stored end for an answer, and the command deleted only the result that it had read at its start.

**Fix.** It reads the result again after its claim, when R65 admits no further failure. A job that has finished meanwhile stays finished.

**Cost.** One read of the directory.

**Test.** `test_restart_takes_back_a_cancellation_that_is_stored_before_its_claim`.
