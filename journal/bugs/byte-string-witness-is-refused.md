# `--initial-solution` refused a printed string that is not UTF-8

Found by a model that tested release 0.4.0.

- **Symptom.** The job's own result gave exit code 2.
- **Cause.** The JSON reader did not invert the escape of such a byte, U+FFFD and two hexadecimal digits.
- **Fix.** It does, in strings and in keys.
- **Cost.** None.
- **Test.** `test_result_with_a_byte_string_witness_is_an_initial_solution`
