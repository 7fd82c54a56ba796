# A stalling coordinator delayed evictions

**Found by.** A model that tested e13a3b1.

**Symptom.** While the coordinator stalled for about 0.8 s at a time, a silent node was evicted after up to 8 s.

**Cause.** Each stall erased the silence that the coordinator had observed, and its contact with the other voters. Both had to last for a quarter of a lease between two stalls. The stalls were
too short for a takeover.

**Failed attempt.** Both continued across a stall below a lease. A scenario with stalls of 0.77 s passed in 20 seeds, but real processes still took 6.8 s, so the change was removed.

**Fix.** While some node is suspected, a first voter whose polls were a quarter of a lease apart lets the next voter coordinate (R95). Only the first voter yields, and only after a lease in that role, so a
cluster in which all nodes stall keeps a coordinator. With the takeover timeout as the threshold, stalls of 0.7 s were often missed, and one trial of ten took 4.5 s. With the lower one, 18 trials took 2.0 to 2.9 s.

**Limit.** With three voters, the eviction needs the probes of the stalling one.

**Cost.** On an overloaded host the coordinator changes more often.

**Test.** `StarvedCoordinator.R95EvictsWithinTwoLeasesDespiteStallsNearTheTakeoverTimeout`, `test_stalling_coordinator_evicts_within_two_leases`
