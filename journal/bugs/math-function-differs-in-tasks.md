# A mathematical function that differs only inside tasks

- **Found by.** The design of [the comparison of derived data](../derived-data.md).
- **Symptom.** A node without FMA is admitted. Its tasks sort by the last bits of `sin`, and the result differs from the sequential one.
- **Cause.** If `make_search` computes with floating-point numbers and all its values can be listed, only those values are compared, and not the functions.
- **Fix.** None was built. Always comparing the functions would refuse the correct programs of `test_joiner_with_equal_data_takes_part`, which import the same functions.
- **Test.** `test_function_that_differs_only_in_tasks_changes_no_result`, an expected failure.

**Later.** With [declared derived data](../declared-derived-data.md), the functions are always compared, and the test passes.
