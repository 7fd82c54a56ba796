# `lifeline cancel` failed during the founder's `make_search`

- **Found by.** A model that tested [R168](object-code-before-make-search.md), which caused it.
- **Symptom.** `cancel` exited 1 after 30 s with "no job has started", and the job ran on. `status` gave the same message.
- **Cause.** The contact file named no member that could end the job, and the founder did not read the directory.
- **Fix.** If the contact file names no member yet, `cancel` stores the result itself, as for a suspended job, and the other tools name that cause. The founder reads the directory
  every 250 ms, and gives up its run for a result or a later run.
- **Cost.** `cancel` first waits a few seconds for a member. `status` still exits 1 in that interval.
- **Test.** `test_cancel_ends_a_job_during_the_make_search_of_its_founder`.
