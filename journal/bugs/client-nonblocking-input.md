# `lifeline client` dropped requests from a non-blocking pipe

**Found by.** A model that tested e13a3b1.

**Symptom.** After a pause of the writer, 3 of 5 requests were never executed, with exit code 0.

**Cause.** Every failed `read` counted as the end of the input.

**Fix.** `EAGAIN` waits for the descriptor, and any other error ends the client with its cause.

**Cost.** None.

**Test.** `test_client_waits_for_a_nonblocking_input`, `test_client_reports_a_failed_read_of_its_input`
