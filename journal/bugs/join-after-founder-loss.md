# Joiners wait 3.5 s for a founder that is silent

**Found by.** A model that tested e13a3b1.

**Symptom.** The only member was paused, and four nodes joined. They had work after 3.4 to 4.5 s, instead of 2 s.

**Cause.** No member can admit them, so one must found a new run. It does so after the start timeout: three missed refreshes of the contact file, and at least 1.5 leases.

**Measurement.** By the event logs of two runs, the new run began 3.41 and 3.42 s after the pause, and all four joiners had work within a further 20 ms. With a lease of 4 s, it began after
6.61 s. So the timeout takes 3 s, its detection 0.4 s, and no publication or admission waits.

**Why it stays open.** Meeting 2 s needs a timeout below the lease of 2 s, which would discard the work of a founder that a running job would not even
evict. That is tuning, and was not tried.

**Test.** `test_joiners_get_work_within_2_s_after_the_loss_of_the_founder`, an expected failure.
