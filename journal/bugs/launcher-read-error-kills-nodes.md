# A read error made `run` kill its nodes

**Found by** a model that tested e13a3b1.

**Symptom.** The directory returned EIO for 2 s while one node left. `run` exited 1, and the work since the last snapshot was lost.

**Cause.** The exception of a read of `result.json` reached the destructor that kills the nodes.

**Fix.** The launcher warns, and repeats the read.

**Cost.** None.

**Test.** `test_launcher_tool_and_client_survive_read_errors`.
