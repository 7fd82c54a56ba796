# Waiting requests of clients stopped the tasks

- **Found by.** A model that tested the [larger journals](large-journal-is-dropped.md).
- **Symptom.** While snapshots failed and 14 clients pipelined updates, no task that used an object completed.
- **Cause.** The requests that waited for a snapshot filled the node's queue of 256 MiB, which then dropped those of tasks.
- **Fix.** R140, for every cause of such a wait.
- **Cost.** Clients send the dropped requests again, up to half a lease after the wait.
- **Test.** `R140HeldClientRequestsDelayNoTask`.
