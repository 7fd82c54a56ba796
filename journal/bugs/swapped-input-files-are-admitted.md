# A node with two exchanged input files was admitted

- **Found by.** A model that tested the [comparison of files](private-derived-data.md).
- **Symptom.** The job gave about 82,000 for 60,000.
- **Cause.** The hashes of the contents were summed without their names.
- **Fix.** Each is combined with the hash of its name. Names that differ only in digits still count as one.
- **Cost.** None.
- **Test.** `test_node_with_one_of_several_files_changed_changes_no_result`
