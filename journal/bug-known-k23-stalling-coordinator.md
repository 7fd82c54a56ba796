# A stalling coordinator delayed evictions

**Found by.** A model that tested e13a3b1.

**Symptom.** While the coordinator stalled for about 0.8 s at a time, a silent node was evicted after up to 8 s.

**Cause.** Each stall erased the silence that the coordinator had observed, and its contact with the other voters. Both had to last for a quarter of a lease between two stalls.

**Fix.** For the coordinator's vote on another node's accusation, both continue across a stall below a lease, once it has run for a retry interval and so has read its sockets (R95). Its own
accusations still start over.

**Cost.** None.

**Test.** `StarvedCoordinator.R95EvictsWithinTwoLeasesDespiteStallsAboveTheTakeoverTimeout`, `test_stalling_coordinator_evicts_within_two_leases`
