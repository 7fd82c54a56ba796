# A job of another version was reported as having another token

**Found by** a model, as a lead. Another reproduced it with real processes.

**Symptom.** `lifeline status` on a running job of e13a3b1 said "its token differs", although it had read the job's own token.

**Cause.** The name of the pre-shared key holds the protocol's version, and every failed handshake had the same message.

**Fix.** An acceptor that does not know the name sends the TLS alert `handshake_failure`, and another alert for a wrong key. The dialer names
another version after the first. Only the message changes.

**Cost.** None.

**Test.** `test_tool_names_another_version_and_not_the_token`, whose server sends that alert. A node of e13a3b1 gave the same message.
