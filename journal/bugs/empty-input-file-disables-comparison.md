# An empty input file ended the comparison of all files

- **Found by.** A model that tested the [comparison of files](private-derived-data.md).
- **Symptom.** One of two files was empty on one node. The job gave about 55,100 for 60,000.
- **Cause.** Files of size 0 were skipped, to exclude `/proc`. The nodes then had different names, and compared no contents.
- **Fix.** Size 0 excludes a file only on a file system without blocks.
- **Cost.** None.
- **Test.** `test_node_with_one_of_several_files_changed_changes_no_result`
