# A launcher withheld a result that it could not store

**Found by** a model, by reading.

**Symptom.** A launcher without nodes printed only the error of its directory, and passed no result to its children.

**Cause.** It stored the result before it printed it, and the exception ended it.

**Fix.** Like a node, it prints the error and the result, and exits 1. It also serves the result.

**Cost.** None.

**Test.** `test_launcher_without_nodes_prints_a_result_that_it_cannot_store`.
