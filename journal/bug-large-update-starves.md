# Busy clients starve an update with a large result (open)

**Found by.** A model that tested typed clients.

**Symptom.** Twelve clients repeated an update that returns 15 MB. One got no reply in 40 s, while the others completed over 100 updates.

**Cause.** R82 refuses such an update while the shard's sessions keep 32 MiB. A busy client's next request releases its previous reply and takes the
same bytes again. A refused client only retries later, and nothing reserves bytes for it.

**Not fixed.** No fix was tried. It needs a queue of refused sessions that is equal on all replicas, so it changes the format of a shard's capture.
The queue also needs a timeout, or a killed client at its head would block all others.

**Test.** `LargeReplies.BusyWritersStarveNoUpdate` is expected to fail.
