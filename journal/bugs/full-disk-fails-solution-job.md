# A disk that was full for 2 s failed a job with a solution file

**Found by** a model that tested 4558818.

**Symptom.** All nodes exited 1.

**Cause.** Any error of a write ended the job.

**Fix.** The operation is repeated every 250 ms, while the backlog pauses the workers. An I/O error, or a takeover without space, fails the
job after 10 s.

**Cost.** A job whose output never fits waits, with a warning, instead of failing, and [is later suspended](solution-file-never-fits.md).

**Test.** `test_solutions_wait_for_a_full_disk`.
