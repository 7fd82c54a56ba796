# The job's own directory was taken for a copy

**Found by** a model that tested e13a3b1.

**Symptom.** Once only `--seed` members remained, a node on the directory was refused.

**Cause.** No member was left to hold the lock or to refresh the contact file.

**Fix.** If the members say so, the path and the inode number that the founder recorded prove the directory.

**Cost.** None. If all members of the last contact file have left too, the directory no longer leads to the job, and a node needs `--seed`.

**Test.** `test_node_joins_from_the_directory_after_only_seed_nodes_have_remained`.
