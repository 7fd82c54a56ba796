# An interrupt that could not save hung the job

**Found by.** A model that tested e13a3b1.

**Symptom.** After one SIGINT or SIGHUP to a job without snapshots, the job never ended if a task started a child process or threw.

**Cause.** The interrupt counted as a notice for the rest of the process. The node discarded all such output, as a leaver does, but kept the tasks. `report` on the coordinator hung in the same way.

**Fix.** An interrupt voids only user code that began before it or within 1 s after it. A node that has discarded output and stays rolls its workers back by a new term, and the coordinator
repeats its `report` (R97). Clearing the notice would have been wrong: a task that outlasts the rollback could then store a killed child's output in a table.

**First version.** It lacked the repetition of `report`, so that test timed out after 120 s.

**Unchanged.** The request to suspend stays in force, so an interrupted node exits when its run ends. A crash beside a child process before the rollback ends the node without counting toward the three.

**Cost.** Such a node repeats its running tasks once.

**Test.** `test_job_ends_after_an_interrupt_that_cannot_save`, `test_interrupt_that_cannot_save_repeats_the_tasks_of_killed_children`,
`test_interrupt_that_cannot_save_repeats_the_report_of_a_killed_child`
