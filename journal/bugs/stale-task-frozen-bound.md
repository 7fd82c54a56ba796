# A rolled-back task searched on without a bound

**Found by.** A model that tested e13a3b1.

**Symptom.** After a pause of 4 s, a task that recursed on its own proposals never ended, and kept its node's only worker.

**Cause.** After a rejoin, the task's bound is detached, and `propose` silently did nothing.

**Fix.** A proposal in an earlier generation throws `cancelled`, like every other operation there. A rolled-back task that
proposes nothing runs to its end. Its bounds stay alive while its worker holds them, and receive the announcements of later generations, so
one that waits in a loop for a better bound ends too. Nothing that it computes is published.

**Failed attempt.** Such a task cannot be stopped, so 6c47b9d replaced its worker by a spare thread. A model that tested it found a wrong sum in 4 of 5
jobs: with `--workers 1`, a routine that is not reentrant ran in both threads. It is withdrawn. A task that never returns keeps its worker.

**Cost.** A node that has joined again keeps its earlier records until each worker that used them has started another task.

**Test.** `test_rolled_back_task_that_waits_for_a_better_bound_returns`, `WorkerBoundTest.BoundOfARolledBackTaskImprovesAfterTheNodeHasJoinedAgain`,
`WorkerBoundTest.ProposalEndsATaskOfAnEarlierGeneration`, `Scheduler.RolledBackTaskKeepsTheOnlyWorkerUntilItReturns`, and the expected failure
`test_only_worker_of_a_rejoined_node_runs_tasks_beside_its_abandoned_one`
