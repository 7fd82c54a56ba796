# A long Python `TopK` took quadratic time

Found by a model that tested release 0.4.0.

- **Symptom.** With tens of thousands of items, the result came over 5 s after the last task.
- **Cause.** `TopItems::combine` inserted each item into a sorted vector.
- **Fix.** It appends, and selects the best when the list is a quarter too long. Only the report sorts.
- **Cost.** A partial result is up to a quarter larger.
- **Test.** `test_long_top_k_list_is_exact`
