# With `_FILE_OFFSET_BITS=64`, a missing input was not compared

- **Found by.** A model that tested [the comparison of files](missing-input-file-is-not-compared.md).
- **Symptom.** A joiner without an optional file was admitted, and the result was wrong.
- **Cause.** That macro redirects `stat` to `stat64`, which the library did not define.
- **Fix.** It defines both, as for `fopen`. The macro does not redirect `access`.
- **Cost.** None.
- **Test.** `test_node_without_the_file_of_its_private_fields_changes_no_result[stat_cost]`
