# Frequent pauses push a small cluster below 85%

**Found by.** The check of the promises, and a model that tested e13a3b1.

**Symptom.** With some node silent for about half of the time, 6 to 8 nodes kept 80% to 88% of the granted time.

**Cause.** A paused node's time counts as granted, and it repeats its uncommitted work. One of six nodes that is silent for half of the time takes 8 points by itself. Tasks that need an object with a replica on that node
wait for its eviction.

**Measurement.** One run of the test's schedule on a loaded host reached 77.7%, and one without pauses 95.5%. Of the 840 granted worker seconds, nodes were stopped for 117, or 13.9%, so a runtime
that lost nothing else to the pauses would reach 82.2%. Workers waited 14 s for work and 4 s for objects, and published for 5 s, which is 2.8% in all. No wait or blocked publication explains the miss.

**Why it stays open.** No runtime can use the time of a paused node, and the rest shrinks only with a shorter lease. That is tuning, and was not tried.

**Test.** `test_efficiency_is_85_percent_with_frequent_pauses`, an expected failure that does not show in every run.
