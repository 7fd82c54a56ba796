# A file that `make_search` had removed was not compared

- **Found by.** A model that tested the [comparison of files](private-derived-data.md).
- **Symptom.** Two nodes unpacked different data to a temporary file, read it and removed it. The job gave 7,010 for 5,000 or 10,000.
- **Cause.** Only the path was kept, and opened again after `make_search`. A failure counted as no file.
- **Fix.** A file is hashed when it is opened. Up to 16 files of 64 MiB or more are kept open instead. The first fix kept a duplicate descriptor of every file, which [kept its lock](closed-input-file-keeps-its-lock.md).
- **Cost.** Up to 16 descriptors during `make_search`.
- **Test.** `test_node_with_another_file_that_it_removes_changes_no_result`
