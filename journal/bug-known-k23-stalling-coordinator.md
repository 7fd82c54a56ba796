# A stalling coordinator delayed evictions

**Found by.** A model that tested e13a3b1.

**Symptom.** While the coordinator stalled for about 0.8 s at a time, a silent node was evicted after up to 8 s.

**Cause.** Each stall erased the silence that the coordinator had observed, and its contact with the other voters. Both had to last for a quarter of a lease between two stalls.

**Failed attempt.** Both continued across a stall below a lease, once the coordinator had run for a retry interval. A scenario with stalls of 0.77 s passed in 20 seeds, but
real processes still took 6.8 s, so the change was removed. The remaining cause was not traced. Not tried: a voter that has stalled yields the role for a lease.

**Test.** `test_stalling_coordinator_evicts_within_two_leases`, an expected failure.
