# A job whose solution file never fitted held its machines for ever

**Found by** a model that read [an earlier fix](full-disk-fails-solution-job.md). It was never released.

**Symptom.** The workers paused after one warning, without a limit.

**Cause.** A write that fails for a full disk is repeated, and nothing counted the time.

**Fix.** After 300 leases of such failures, the node asks for a suspension that names the cause. The snapshot has the waiting lines (R33), so the same command resumes once there is space.
A failure would need `lifeline restart`, and a shorter limit would end jobs whose user is already deleting files.

**Cost.** None. If the job directory is full too, the job keeps waiting, as after any request for a suspension.

**Test.** `test_solutions_that_do_not_fit_for_300_leases_suspend_the_job`.
