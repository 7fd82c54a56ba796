# `run` reported a suspension as a failure if an evicted node died last

**Found by** a model as tester, with real processes.

**Symptom.** The members saved a final snapshot and exited, and a paused, evicted node was then killed. `run` exited 1 without the resume command.

**Cause.** [The last exit](bug-launcher-reports-suspension-as-failure.md) decided the outcome before the stored end of the run was examined.

**Fix.** A suspension that was stored during this launch decides. An older one does not, so `run` still fails if all nodes fail before they resume the job.
A machine that joins by seeds still goes by its exits, since its directory need not be that of the job.

**Cost.** None.

**Test.** `test_launcher_reports_a_suspension_that_precedes_the_crash_of_an_evicted_node`.
