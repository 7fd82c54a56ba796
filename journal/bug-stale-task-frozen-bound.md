# A rolled-back task searched on without a bound

**Found by.** A model that tested e13a3b1.

**Symptom.** After a pause of 4 s, a task that recursed on its own proposals never ended, and kept its node's only worker.

**Cause.** After a rejoin, the task's bound is detached, and `propose` silently did nothing.

**Fix.** A proposal in an earlier generation throws `cancelled`, like every other operation there. A rolled-back task that
proposes nothing still runs to its end with its last bound, and one that waits in a loop for a better bound never ends.

**Failed attempt.** Such a task cannot be stopped, so 6c47b9d replaced its worker by a spare thread. A model that tested it found a wrong sum in 4 of 5
jobs: with `--workers 1`, a routine that is not reentrant ran in both threads. It is withdrawn. A task that never returns keeps its worker.

**Cost.** None.

**Test.** `WorkerBoundTest.ProposalEndsATaskWhoseBoundCannotImprove`, `Scheduler.RolledBackTaskKeepsTheOnlyWorkerUntilItReturns`, and the expected failure
`test_only_worker_of_a_rejoined_node_runs_tasks_beside_its_abandoned_one`
