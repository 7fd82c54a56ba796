# An upgraded job refused its own arguments

- **Found by.** Models that tested upgrades.
- **Symptom.** `run` with the original arguments exited 1 with "a different problem": for a job of 0.2.0 whose problem has an empty reserved set, and for
  a `lifeline-ising` job of 0.1.0 with several components.
- **Cause.** Problems were compared by their encoding, which now has the set's buckets, and the solver's choice to separate components.
- **Fix.** If the fingerprints differ and the job began before format 3, both problems are decoded, and compared without bucket layouts. The Ising solver
  also omits its method, by `tie_parsed_input`. If they are equal, the node takes the recorded problem, to which the saved tasks belong. A `--seed` node
  has no recorded problem, and joins such a job without arguments.
- **Cost.** A node with arguments reads the directory's state once more.
- **Test.** `test_problem_of_version_2_with_an_empty_reserved_set_resumes`, `test_ising_job_of_version_1_with_two_components_resumes_with_its_arguments`

A model later noted that `restart --from-root` brought the refusal back, since only the latest listed snapshot showed the release. Any
snapshot in the directory now does: `test_problem_of_version_2_accepts_its_arguments_after_a_restart_from_the_root`.
