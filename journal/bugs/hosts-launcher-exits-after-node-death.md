# A launcher gave up when its only node was killed

**Found by** a model that tested e13a3b1.

**Symptom.** It exited 1, while the job finished on the other machines.

**Cause.** Any failed node ended the wait for the job.

**Fix.** Only a node that exits with an error does. After a death by a signal, the launcher follows the job.

**Cost.** If the job has died too, it exits after the join timeout.

**Test.** `test_launcher_whose_node_is_killed_prints_the_result`.
