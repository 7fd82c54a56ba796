# A `main` with arguments of its own starts launchers without end

Found by a model that tested 4558818.

- **Symptom.** Nested launchers, and no output. A `main` that removed its own option from `argv` got a wrong result instead.
- **Cause.** A node learned its role only from what `main` passed to `run_main`.
- **Fix.** The role travels in the environment, and such a node gets the launcher's command line. See [the decision](../state-outside-the-problem.md).
- **Cost.** What such a `main` does before the call now also happens in each node.
- **Test.** `test_main_with_fixed_arguments_runs_each_job_once`, `test_nodes_get_the_option_that_main_takes_for_itself`
