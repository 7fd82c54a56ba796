# Damage to the end of a client log went unnoticed after a power loss

**Found by** the model that wrote the log; it was a known issue.

**Symptom.** Acknowledged updates of the last 30 s could vanish without an error.

**Cause.** The size that tells damage from a torn write was not synced.

**Fix.** It is synced before the replies leave.

**Cost.** A second sync for each group. See [client-log-files.md](../client-log-files.md).

**Test.** `ClientLogFileTest.R211DamageToTheLastRecordIsNamedAfterAPowerLoss`.
