# A static variable that `make_root` fills reaches one node

Found by a model that ported three recursions with global variables to 90994d78. Two of the ports had it.

- **Symptom.** A tour of 290 for 194 on three nodes.
- **Cause.** Only the worker that loaded the root called `make_root`.
- **Fix.** Every process calls it once for a round, and keeps the root, so that a rollback does not call it again. If it sets only `thread_local` variables, each worker calls it. So does [each worker process](make-root-runs-before-the-fork.md). One that sets both kinds is refused, apart from [the initializers of a function's constants](make-root-with-scratch-is-refused.md). See [the decision](../state-outside-the-problem.md).
- **Cost.** A joiner waits for its own `make_root`, and every process holds the root. Without rounds, an exception or a crash of `make_root` is reported like one of `make_search`.
- **Test.** `test_variable_that_make_root_sets_reaches_all_workers`, `RoundRootTest`, `test_make_root_that_sets_a_thread_local_and_a_shared_variable_is_refused`
