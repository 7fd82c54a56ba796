# The whole cluster waited for a pacing timer

**Found by** a model that ran 4558818 on 500 machines.

**Symptom.** A closure, a table search and a search with accumulators each had 12 to 16 s in which nearly every machine was idle. A result came 11.5 s after the last task.

**Cause.** Each slow acknowledgement doubled the pause between a link's bursts, up to 40 ms for each member, and only a further burst halved it. The pause thus outlasted its reason by up to twice its length.

**Fix.** No timer: a hot spot gets one burst for each acknowledgement. See [../packet-budget.md](../packet-budget.md).

**Cost.** Each sender can have one burst in the queue of a hot spot. The message header grew by 9 bytes.

**Test.** `RelayedClosure.ContinuesAsSoonAsASlowNodeHasRecovered`, whose 48 nodes were all idle for 1.8 s (**simulated**), and `BulkTraffic.HotSpotGetsOneBurstForEachAcknowledgement`.
