# Launchers missed a job that ended at once

**Found by** a model that tested e13a3b1.

**Symptom.** 17 of 40 launchers of `run --hosts` exited 1 without the result.

**Cause.** The job was gone before their machines had reached it.

**Fix.** The launchers form a tree. Each polls the base port of its parent, which serves the result there after its nodes have exited, until
its children confirm it.

**Cost.** Four small requests a second from each of up to ten children. A launcher prints the result at once, but exits up to 5 s later if a
neighbor in the tree is missing. One that starts later than that still misses the result.

**Test.** `test_every_launcher_prints_the_result_of_a_job_that_ends_at_once`.

**Open.** A launcher cannot tell a late neighbor from a dead machine, so a longer wait would delay the exit after every crash, and any limit
can be missed. `test_launcher_that_starts_after_the_end_prints_the_result` is an expected failure.
