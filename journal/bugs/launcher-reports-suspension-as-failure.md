# After the crash of a node, `run` reported a suspension as a failure

**Found by** a model as tester, with real processes.

**Symptom.** The launcher exited 1 with "no node remains" when the job was suspended by SIGTERM long after a tolerated crash, or waited for
`lifeline restart` after the crash of a majority.

**Cause.** The first unexpected exit of a node decided the launcher's outcome.

**Fix.** A later exit with code 0 or 75 shows that the job has outlived that failure, and clears it.

**Cost.** None.

**Test.** `test_launcher_reports_a_suspension_that_follows_crashes`.
