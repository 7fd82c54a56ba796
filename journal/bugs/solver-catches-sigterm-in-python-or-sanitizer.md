# A solver catches SIGTERM in a Python worker, or under Clang's AddressSanitizer

Found by a model that tested 90994d78.

- **Symptom.** 49 for 256 after a SIGTERM, because the solver's partial answers counted.
- **Cause.** The library's `sigaction` and `signal` were not the ones that the solver called. The loader searches the C library before an extension module, and Clang links the sanitizer's definitions first.
- **Fix.** A Python worker overwrites those imports in all loaded objects. Under the sanitizer, the library becomes the function that the interceptor calls. See [the decision](../state-outside-the-problem.md).
- **Cost.** As in C++, a handler that a Python task installs for these signals gets only those of its own process.
- **Test.** `test_solver_that_a_task_loads_does_not_catch_sigterm`, `test_solver_under_address_sanitizer_of_clang_does_not_catch_sigterm`
