# A node with outdated files of most instances is admitted

Found by a model that tested 4558818.

- **Symptom.** 200 of 400 lines had a wrong value, and all nodes exited 0.
- **Cause.** Only the first and the last instance entered a node's fingerprint.
- **Fix.** All instances enter it if a node constructs them anyway, or if a second construction of the first one makes a system call that reads. A fixed number of samples would miss files, and a time budget would give each node another set. A file that is only mapped, or that the first instance does not read, is still missed under a `std::tie()` declaration.
- **Cost.** One more `make_search` on each node. Instances whose `make_search` reads files and takes over 10 s in all are refused, and must read them by `add_file`.
- **Test.** `test_node_with_another_file_of_any_instance_is_refused`
