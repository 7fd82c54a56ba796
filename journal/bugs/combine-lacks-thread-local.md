# `report` and `combine` lack the `thread_local` variables of `make_root` (partly open)

Found by a model that tested ordinary programs.

- **Symptom.** An instance's `report` gave 23,040 for 2,304. A `combine` with a `thread_local` modulus gives 11,154 for 884 with worker processes, and a `Fold` with `--instances` 1,526 for 516.
- **Cause.** Only workers call `make_root`. The lines of instances are formatted on another thread, and results are also merged on the node's own threads.
- **Fix.** An instance's `report` and its bounds run on a new thread, which first calls `make_root`. That costs one more call for each instance that has spread, in a program with `thread_local` variables.
- **Open.** `combine`, and the `report` of a space with moves, whose `make_root` runs only with a task. Calling `make_root` on each merging thread would run it on the network thread, and for every instance in a merged result. The scan of machine code does not decode accesses to such variables.
- **Tests.** `test_report_of_an_instance_sees_the_thread_local_variable_of_make_root`, and the expected failure `test_combine_sees_the_thread_local_variable_of_make_root`
