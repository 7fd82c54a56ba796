# An idle client got `unknown_session` after a lost acknowledgement

**Found by** a model that read R82.

**Symptom.** A client received a large reply, and its acknowledgement was lost. If the shard held 32 MiB of replies, the client's next call failed after eight idle leases.

**Cause.** Nothing confirms an acknowledgement. The shard expired the session like that of a killed client, while the client trusted it for 75 leases.

**Fix.** Until a later batch is answered, a client trusts an acknowledged session for only four idle leases, and then opens another. No call is pending then, so none is repeated.
A confirmed acknowledgement would need a reply and retries, and would keep an idle client polling.

**Cost.** One more round trip for the first call after such a pause. The shard keeps the empty session for 150 leases.

**Test.** `LargeReplies.IdleClientSurvivesTheLossOfItsAcknowledgement`.
