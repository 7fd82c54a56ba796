# A scheduled node never found its seeds

**Found by** a model that tested e13a3b1.

**Symptom.** Its seeds had started while leavers still held the ports of their slots, and listened elsewhere.

**Cause.** Every launcher computes a seed's port from its slot.

**Fix.** Such a node also listens at the slot's port, as soon as that is free.

**Rejected.** Starting the node after the leaver's exit would leave that leaver without a successor.

**Cost.** A failing `bind` every 125 ms until then.

**Test.** `test_node_in_an_occupied_slot_is_found_at_the_port_of_that_slot`, `JobIdTest.AliasPortIsTakenOnceItIsFree`.
