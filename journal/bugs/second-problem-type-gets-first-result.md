# A second `run_main` prints the result of the first search

Found by a model that tested 4558818.

- **Symptom.** 64 and 64 for 64 and 729.
- **Cause.** The nodes of the second job reached the first call, and no fingerprint included the type of the problem.
- **Fix.** The program's fingerprint includes the type, and a later `run` needs the type and the static variables of the first call. See [the decision](../state-outside-the-problem.md).
- **Cost.** Such a `main` must start each job as a process.
- **Test.** `test_second_problem_type_does_not_get_the_first_result`, `test_later_job_is_refused_if_main_has_changed_a_static_variable`
