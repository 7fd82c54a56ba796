# Launchers kept a cancellation that `restart` had taken back

**Found by** a model, by reading.

**Symptom.** After `cancel` and `restart` on the first machine, every other launcher printed "cancelled" and started no node.

**Cause.** Each machine stores the end in its own directory, and `restart` reaches only one of them.

**Fix.** A launcher other than the first deletes a failure or a cancellation in a directory without runs, and starts its nodes. If the end
still holds, the first launcher passes it on again.

**Cost.** For such an end, the first launcher waits for its neighbors until 5 s after `--start-time`. Without the first launcher, the others
exit 1 only after the join timeout.

**Test.** `test_launchers_report_a_cancellation_until_a_restart_takes_it_back`.
