# Two equal inputs ended the comparison of all files

- **Found by.** A model that tested the [comparison of files](private-derived-data.md).
- **Symptom.** `make_search` unpacked two inputs in turn to one file. They were equal on the founder only. The joiner was admitted, and the result was wrong.
- **Cause.** Each distinct version added its name to the hash of the names, so the nodes seemed to have read other files. By reading, a second version of equal size within one tick of the file system's clock was also not hashed.
- **Fix.** Each path counts once, with the set of its contents. A first version used their sequence, which [refused equal nodes](order-of-inputs-refuses-nodes.md). A timestamp identifies a version only once it is 3 s old.
- **Cost.** A file below 64 MiB that has changed in the last 3 s is hashed at each open.
- **Test.** `test_node_with_one_of_several_files_changed_changes_no_result[repeated]`, `test_node_with_other_contents_of_equal_size_in_a_reused_file_changes_no_result`
