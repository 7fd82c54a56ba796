# Large replies bypassed the window, and its queues had no limit

**Found by** a model that reviewed 4558818.

**Symptom.** Traced in the code: replies to hedged reads of 256 KiB and large replies of waves bypassed the congestion window, while the messages that waited for it could take any amount of memory.

**Cause.** Three lists of message types decided what waited, and each new type had to be added to them.

**Fix.** Every message of 8 KiB or more waits, except those of the membership protocol. A peer's queue drops messages beyond 256 MiB, and the repetition of a large value that is still in transit.

**Cost.** A large reply of a wave can wait behind other bulk traffic.

**Test.** `BulkTraffic.LargeMessageOfAnyLayerWaitsForTheWindow`, `QueueOfASilentPeerIsBounded` and `LargeValueIsRepeatedOnlyAfterItsAcknowledgement`.
