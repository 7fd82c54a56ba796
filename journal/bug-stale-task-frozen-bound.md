# A rolled-back task searched on without a bound

**Found by.** A model that tested e13a3b1.

**Symptom.** After a pause of 4 s, a task that recursed on its own proposals never ended, and kept its node's only worker.

**Cause.** After a rejoin, the task's bound is detached, and `propose` silently did nothing.

**Fix.** A proposal in an earlier generation throws `cancelled`, like every other operation there. A rolled-back task that
proposes nothing still runs to its end with its last bound, and one that waits in a loop for a better bound never ends.

Such a task cannot be stopped, so it now adds a run permit until it returns, and a spare thread replaces its worker.

**Cost.** Abandoned tasks share the CPUs with their replacements.

**Test.** `WorkerBoundTest.ProposalEndsATaskWhoseBoundCannotImprove`, `test_only_worker_of_a_rejoined_node_runs_tasks_beside_its_abandoned_one`
