# A crash lost states that a cache had marked as visited

**Found by.** A model that tested e13a3b1.

**Symptom.** With the "visited" idiom of the manual, one crash or leave lost a subtree. It took three steps: a worker pruned by
another worker's uncommitted entry, and committed; their node departed; the repeated task was pruned by an entry of its new node,
whose subtree was the one that had been pruned.

**Cause.** R36 emptied only the caches of the node that was rolled back.

**Fix.** Every view that ends a term of any member's task shard empties the caches of all nodes, for the chunks that workers take
afterwards. A node applies that view before it can receive the repeated work. From then on a task is pruned only by entries whose
subtrees are searched again in full. A node that has skipped a view assumes the worst. The simulator's workers have no cache, so
the test uses real processes.

**Not chosen.** Committing a pruning together with the visit would make each publication wait for the node's other workers,
against R8.

**Cost.** Every leave and crash empties all caches, and the remembered entries of tables.

**Test.** `test_repeated_task_sees_no_earlier_entry_of_its_new_node`
