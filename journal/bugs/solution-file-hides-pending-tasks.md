# With a solution file, a long task hid the tasks behind it

**Found by** a model that tested 4558818.

**Symptom.** A joiner got the 100 tasks behind a task of 10 s only after its end. Without `--solutions` it took 0.06 s.

**Cause.** The thread that publishes for a worker inside a long task could not separate the lines of the completed tasks from those of the running one, so it never inspected such a bag.

**Fix.** `emit` uses the protocol of key records: it flags its write, and records where the lines of the current task begin. Excluding the inspection after `emit`, as `add` does, would have been
shorter, but a long task that emits early would still hide its siblings.

**Cost.** Two stores and two loads for each `emit`.

**Test.** `WorkerPool.PublishesTheSolutionsBeforeALongTaskButNotItsOwn`, `test_tasks_behind_a_long_task_reach_a_joiner_with_a_solution_file`.
