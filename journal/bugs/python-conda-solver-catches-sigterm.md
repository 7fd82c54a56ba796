# A solver caught SIGTERM in a Python from conda

Found by the tests of the package on Python 3.15.1 of conda-forge.

- **Symptom.** The result was 0 for 1 after a SIGTERM, if the task itself had loaded the solver with `ctypes`.
- **Cause.** A new library's `sigaction` is redirected by a replacement of `dlopen`, or else before the next request. An object with a search path keeps its `dlopen`, which searches the path of its caller, and conda's `_ctypes` has one.
- **Fix.** The audit event of each symbol lookup of `ctypes` redirects the new libraries. Another loader with a search path, such as that of `cffi`, has no such event.
- **Cost.** One call of `dl_iterate_phdr` for each lookup.
- **Test.** `test_solver_that_a_task_loads_does_not_catch_sigterm` in `make test-newest-python`, which CI now runs
