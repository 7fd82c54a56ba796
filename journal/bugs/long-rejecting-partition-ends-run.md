# A long rejecting partition and one crash ended the run

**Found by.** The model that fixed [the short case](rejecting-partition-and-crash-end-run.md).

**Symptom.** A firewall reset the connections of half of the voters for over 10 s while any node crashed. Live voters gave up the run, and with it the acknowledged updates.

**Cause.** Refusals of 10 s counted as exits once any exit had been seen, because the FIN of a crashed voter was sometimes missing. By reading, that had two causes. A node that has
just joined has no sentinels. And the FIN of a sentinel can overtake the last pong, which erased it.

**Fix.** Only the answer to a later ping, or one that arrives a retry interval later, erases a FIN. Refusals count as exits only if the quorum was lost within 3 s of a new voter or of the
observer's own join, in a run with a shared directory that has answered no client (R30). A wrong guess then repeats only the work since the snapshot.

That guess was later deleted, since it still restarted a healthy young job. Refusals alone now never count as exits.

**Cost.** A crashed majority whose FINs no survivor has seen restarts the job after the recovery timeout, instead of 10 s.

**Test.** `LastCopy.R30CrashDuringALongRejectingPartitionLosesNoQuorum`, `test_crash_behind_a_rejecting_firewall_loses_no_update`
