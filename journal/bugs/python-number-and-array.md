# A sum of 0 and an array failed the job

Found by a model that tested dc1d2e01.

- **Symptom.** `visit` returned 0 for inner states and an array for leaves.
- **Cause.** Results converted an int only to a float.
- **Fix.** A number is added to each element, as in NumPy.
- **Test.** `test_number_is_added_to_each_element_of_an_array`
