# `--instances` refused `thread_local` scratch memory and constant tables

Found by a model that tested 43243760. No release has it.

- **Symptom.** The job failed with "has changed in a task".
- **Cause.** [A table that depends on the instance](instances-share-unchecked-variables.md) gets the same writes.
- **Fix.** Each instance gets a thread of its own, and a forked child compares the tables that all instances would build. See [the decision](../state-outside-the-problem.md#variables-of-instances).
- **Regression.** A tester found that stolen tasks lacked a `thread_local` variable of `make_root`, and counted under 3 million for 104,308,960. Each new thread now calls `make_root` first: `test_stolen_tasks_of_an_instance_see_the_thread_local_variable_of_make_root`.
- **Second regression.** The trial counted only CPU time, so an unused static variable delayed tasks that wait by 20 s. A fifth of the elapsed time now counts too: `test_trial_of_unused_tables_ends_among_tasks_that_wait`.
- **A map passed for a vector.** The pointers of a map with one entry looked like those of an empty vector, so its contents were not compared. The strict expected failure `test_instances_may_be_stripped_and_use_constant_maps` showed that by passing. Such a map is refused again.
- **Cost.** A thread and a `make_root` for each instance that a worker starts or steals, if the program has a `thread_local` variable. Each node runs the first tasks of all instances once more if they initialize a table.
- **Test.** `test_instances_may_use_scratch_memory_and_constant_tables`, `test_each_instance_has_its_own_thread_local_variables`, `test_instances_do_not_share_a_table_that_a_task_builds`
