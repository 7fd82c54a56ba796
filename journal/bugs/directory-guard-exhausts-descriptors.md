# A node with 32 descriptors cannot write its client log

Found by `test_more_clients_than_sockets_are_all_served_exactly_once` on a loaded machine. No release had it.

- **Symptom.** Clients waited for over 30 s, with "Too many open files".
- **Cause.** The node holds 14 descriptors that are no sockets, of the 16 that were reserved. The guard of the job directory opens up to four more for a write.
- **Fix.** Four more are reserved.
- **Cost.** Four sockets under a limit below 256.
- **Test.** That one.
