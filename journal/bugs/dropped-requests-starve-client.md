# Clients whose requests are dropped starve over several snapshots

- **Found by.** A model that tested [R140](held-client-requests-stall-tasks.md).
- **Symptom.** 48 clients each wrote 1 MiB at a time to one node with storage of 6 MB/s. Some got no reply in 70 s and five snapshots, and others up to 12. No update was lost, and no client failed.
- **Cause.** Read from the code, not traced: a client repeats a dropped request only after an answered probe. Probes are 1 s apart and are dropped too, so the clients with retained requests refill the journals first.
- **Fix.** R156: the node remembers the queue position of a dropped request, and answers a probe once there is space at that position. It reserves nothing, so an exited client delays no other.
  In 140 s of the same load, the longest wait fell from 140 s to 51 s, or three snapshots, and each writer got 7 to 12 replies instead of 1 to 20.
- **Cost.** A waiting client may upload its request again after each snapshot.
- **Test.** `ClientJournals.R156BusyClientsStarveNoDroppedRequest`. It bounds the wait in snapshots. Equal reply counts do not hold: while the journals have space, any client is served.
