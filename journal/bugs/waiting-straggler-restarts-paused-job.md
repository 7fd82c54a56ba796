# A waiting node restarted a job after a pause of all processes

**Found by** a model that tested e13a3b1.

**Symptom.** All processes were paused for 35 s, one of them a straggler that waited to join again. It founded run 2 at once when they
resumed.

**Cause.** `RunLiveness` measured from the last change of the contact file to the latest read, so the observer's own pause counted as
silence.

**Fix.** R64: it adds up the time between its observations, and counts at most 1.25 s for each, as members do in `StartWatch`.

**Cost.** An observer whose reads take longer than 1.25 s needs longer to find a run dead.

**Test.** `test_pause_that_includes_a_waiting_node_restarts_nothing`, `RunLiveness.R64PauseOfTheObserverIsNoSilenceOfTheRun`.
