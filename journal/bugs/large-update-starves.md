# Busy clients starve an update with a large result

**Found by.** A model that tested typed clients.

**Symptom.** Twelve clients repeated an update that returns 15 MB. One got no reply in 40 s, while the others completed over 100 updates.

**Cause.** R82 refuses such an update while the shard's sessions keep 32 MiB. A busy client's next request releases its previous reply and takes the
same bytes again. A refused client only retries later, and nothing reserves bytes for it.

**Attempts.** Two changes without a new format were tried and reverted. In the first, a batch whose release takes the shard below 32 MiB was refused once.
In the second, its sender also spaced that retry. With both, 320 later updates still preceded the waiting one, because the freed bytes go to whichever retry arrives first.

**Not fixed.** It needs a queue of refused sessions that is equal on all replicas, so it changes the format of a shard's capture.
The queue also needs a timeout, or a killed client at its head would block all others.

**Test.** `LargeReplies.BusyWritersStarveNoUpdate` is expected to fail.

**Later.** The oldest waiter may [exceed the limit once it has been overtaken](../uncommitted-updates.md#starvation-by-large-results), and the test passes.
