# A module that only a task imports may change

Found by a model that tested 4558818.

- **Symptom.** A resumed job mixed two versions: 1,426,622 for 2,048,000.
- **Cause.** Only the caller's `sys.modules` had hashes, and nodes accepted any other module.
- **Fix.** The definition also has the hashes of the modules that the search's import statements reach. A node refuses a module of the user without a hash.
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_module_that_only_a_task_imports_cannot_change`, `test_module_that_the_job_has_no_hash_of_is_refused_by_name`
