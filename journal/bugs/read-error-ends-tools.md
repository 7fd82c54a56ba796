# A read error ended `wait` and clients

**Found by** a model that tested e13a3b1.

**Symptom.** Both exited 1 during an outage of the directory that the job survived.

**Cause.** Each read of the directory could throw.

**Fix.** After one successful read they go on with their contacts, and name the error only if no member answers in time. The submitter warns
and goes on.

**Cost.** None.

**Test.** `test_launcher_tool_and_client_survive_read_errors`.
