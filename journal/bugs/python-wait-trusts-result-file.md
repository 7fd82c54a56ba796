# `Job.wait` trusts any result.json

Found by a model that tested 4558818.

- **Symptom.** It returned 17 for 16 after a flipped bit, and another job's result that was copied into a running job.
- **Cause.** The package parsed the file itself.
- **Fix.** The result comes from the runtime's checked reader. The definition, the program and stored exceptions have checksums.
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_wait_ignores_a_foreign_result_and_names_a_damaged_one`, `test_damaged_python_files_give_the_exact_answer_or_their_name`
