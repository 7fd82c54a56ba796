# A launcher of `--hosts` that started over 5 s after a short job got no result

**Found by** a model that tested the launchers.

**Symptom.** It waited for the join timeout, and exited 1.

**Cause.** Its parent in the tree of launchers served the result for 5 s, although a machine may be late by the join timeout.

**Fix.** The parent also waits until the join timeout after the start of the schedule. It prints the result first. A launcher that is later than that fails like any node that finds no job.

**Cost.** If a machine is missing or has crashed in a job of under a minute, its parent exits up to 55 s later. The parent cannot tell a crashed launcher from a late one.

**Test.** `test_launcher_that_starts_after_the_end_prints_the_result`. Its earlier form awaited the exit of the first launcher, after which no process could have answered.
