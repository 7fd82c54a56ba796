# `run` reported a suspension as a failure if an evicted node died last

**Found by** a model as tester, with real processes.

**Symptom.** The members saved a final snapshot and exited, and a paused, evicted node was then killed. `run` exited 1 without the resume command.

**Cause.** [The last exit](launcher-reports-suspension-as-failure.md) decided the outcome before the stored end of the run was examined.

**Fix.** A suspension that was stored during this launch decides. An older one does not, so `run` still fails if all nodes fail before they resume the job.
A machine that joins by seeds still goes by its exits, since its directory need not be that of the job.

**Failed attempt.** Every new end counted at first, also that of a founder which had refused a snapshot, so `run` exited 75 instead of 1 after `ambiguous_snapshot`.
Three existing tests showed that. Only the end of a run that had a member counts.

**Cost.** None.

**Test.** `test_launcher_reports_a_suspension_that_precedes_the_crash_of_an_evicted_node`.
