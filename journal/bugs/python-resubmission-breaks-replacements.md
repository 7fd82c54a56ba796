# A resubmission with another initial solution stops a Slurm job

Found by a model that tested 4558818.

- **Symptom.** The second call was accepted, and every replacement node was then refused.
- **Cause.** It overwrote `python/initial-solution.json`, which each node parses.
- **Fix.** That file is named by its contents, and the call is compared with the job first.
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_running_job_refuses_other_options_and_keeps_its_files`, `test_queued_job_is_resubmitted_only_with_its_own_search_and_initial_solution`
