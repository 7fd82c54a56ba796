# A `main` with arguments of its own starts launchers without end

Found by a model that tested 4558818.

- **Symptom.** Nested launchers, and no output. A `main` that removed its own option from `argv` got a wrong result instead.
- **Cause.** A node learned its role only from what `main` passed to `run_main`.
- **Fix.** The role travels in the environment. A node sees the launcher's command line, and is refused if its `main` starts a launcher. See [the decision](../state-outside-the-problem.md).
- **Cost.** A node's command line no longer shows its own options.
- **Test.** `test_main_that_starts_a_launcher_in_a_node_is_refused`, `test_main_with_fixed_arguments_runs_each_job_once`, `test_nodes_get_the_option_that_main_takes_for_itself`
