# A result that a late task kept in `self` was lost

Found by the model that added the check of the first tasks.

- **Symptom.** The caller read an empty histogram after the millionth task had filled it.
- **Cause.** Only the comparison with the caller watched those attributes.
- **Fix.** Each worker watches them too, and checks them before each publication. The nodes get the names that the caller reads with the paths of the call.
- **Cost.** One comparison of the watched values, which are empty, for each publication.
- **Test.** `test_result_that_a_late_task_keeps_in_the_search_is_refused`
