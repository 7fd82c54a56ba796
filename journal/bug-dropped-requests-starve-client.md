# Clients whose requests are dropped starve over several snapshots

- **Found by.** A model that tested [R140](bug-held-client-requests-stall-tasks.md).
- **Symptom.** 48 clients each wrote 1 MiB at a time to one node with storage of 6 MB/s. Some got no reply in 70 s and five snapshots, and others up to 12. No update was lost, and no client failed.
- **Cause.** Read from the code, not traced: a client repeats a dropped request only after an answered probe. Probes are 1 s apart and are dropped too, so the clients with retained requests refill the journals first.
- **Fix.** None. It needs an admission order that includes the dropped requests.
- **Test.** None.
