# After Ctrl-C on one machine, the other launchers of `--hosts` waited for a minute

**Found by** a model that tested the resumption with a new build.

**Symptom.** The job was suspended and their nodes had exited, but they went on for the join timeout.

**Cause.** A machine without nodes follows the job until its end. It began that only after its last node had exited, when no member was left to report the suspension.

**Fix.** A launcher does not follow the job if its last node has exited 75 without a notice. It still runs the pending starts of its schedule.

**Cost.** A machine that is cut off for the recovery timeout plus the join timeout no longer waits one more join timeout for the result.

**Test.** `test_interrupt_of_one_launcher_ends_all`.
