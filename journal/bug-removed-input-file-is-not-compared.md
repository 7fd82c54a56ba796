# A file that `make_search` had removed was not compared

- **Found by.** A model that tested the [comparison of files](bug-k10-private-derived-data.md).
- **Symptom.** Two nodes unpacked different data to a temporary file, read it and removed it. The job gave 7,010 for 5,000 or 10,000.
- **Cause.** Only the path was kept, and opened again after `make_search`. A failure counted as no file.
- **Fix.** A duplicate of the descriptor is kept, for up to 16 files. Further files are hashed at once.
- **Cost.** Up to 16 descriptors during `make_search`.
- **Test.** `test_node_with_another_file_that_it_removes_changes_no_result`
