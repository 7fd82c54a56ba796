# An imported script starts jobs without bound

Found by a model that tested 4558818.

- **Symptom.** `import queens` of a script without a guard started eight processes a second.
- **Cause.** The nodes import the module of the search, which called `run` again.
- **Fix.** The definition lists the modules whose import has made the call. The caller refuses if the search uses one, and a node refuses to import one.
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_imported_script_without_a_guard_is_refused_by_name`, `test_module_may_run_a_solver_when_it_is_imported`
