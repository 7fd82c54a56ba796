# Replies with pages queued without a bound

**Found by** a model that reviewed 4558818.

**Symptom.** None was observed. A requester repeats its request for a page after 1 s, and each repetition put up to 128 KiB into the queue of the slow link, ahead of log entries.

**Cause.** `TableServer` answered every request, whatever the link's queue held.

**Fix.** While a burst waits for the link, the reply is empty. The same holds for hedged reads.

**Cost.** Such a read waits for the primary's ordinary reply.

**Test.** `TableReads.RepeatedRequestsQueueNoPagesForABlockedLink`.
