# A late write of a cancellation ended the restarted job

- **Found by.** A model that tested the operator's tools.
- **Symptom.** A member's sync of `result.json` outlasted `lifeline cancel` and `lifeline restart`. The resumed job then ended as cancelled, without a final snapshot.
- **Cause.** The check for a later run preceded the write.
- **Fix.** That write has the fence of R65, and so has the creation of `job.json`. The writer then joins the later run. A process that fails the job from its third task crash still writes without the fence.
- **Cost.** Two more reads of the directory for a failed or cancelled job. If the only member pauses during that write and another node starts a new run, a `cancel --seed` is lost, as after a crash of that member. Only `cancel --job-dir` promises storage.
- **Test.** `test_late_write_of_a_cancellation_does_not_end_the_restarted_job`
