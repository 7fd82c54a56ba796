# The reserve of threads displaced spare threads

- **Found by.** The test suite.
- **Symptom.** Under ThreadSanitizer, a node started only one spare thread, and two tests timed out in about one run of three.
- **Cause.** The memory budget of spare threads was set before the [reserve](thread-limit.md) started, so its 12 threads used up the budget.
- **Fix.** The budget is set after the reserve has started.
- **Cost.** None.
- **Test.** `test_node_with_blocked_tasks_departs` and `test_node_with_blocked_tasks_is_fenced`, under ThreadSanitizer
