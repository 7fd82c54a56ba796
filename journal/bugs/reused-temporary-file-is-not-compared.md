# An overwritten temporary file was not compared

- **Found by.** A model that tested the [comparison of files](private-derived-data.md).
- **Symptom.** `make_search` unpacked two inputs in turn to one file, and the first differed. The job gave about 101,000 for 60,000.
- **Cause.** The file was hashed once, at the end of `make_search`.
- **Fix.** Each version of a file below 64 MiB is hashed when it is opened.
- **Cost.** See [the lock](closed-input-file-keeps-its-lock.md).
- **Test.** `test_node_with_one_of_several_files_changed_changes_no_result`
