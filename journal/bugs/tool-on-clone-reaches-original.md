# A tool on a file system snapshot changed and cancelled the original job

**Found by** a model as tester of the operator's tools, on btrfs.

**Cause.** Tools recognized a copy only by its inode number, which a clone keeps. Nodes also compared the recorded path.

**Fix.** Tools use the check of the nodes.

**Cost.** On another mount of the directory, a tool may wait for one refresh of the contact file.

**Limit.** A clone counts as the original on a machine that does not have the original at its recorded path, since another mount of the original looks the same.

**Test.** `test_tools_on_a_block_level_clone_leave_the_original_alone`.
