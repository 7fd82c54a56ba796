# A client asked a departed seed for the key version

**Found by.** A model that tested the fixes.

**Symptom.** After its seed had left, a client's first 128-bit key failed with `unreachable`, as did every later operation.

**Cause.** The question used a new connection, which knew only the original seeds and no job id.

**Fix.** It uses the current contacts and the job id of the client's own connection.

**Cost.** None.

**Test.** `test_client_learns_the_key_version_after_its_seed_has_left`
