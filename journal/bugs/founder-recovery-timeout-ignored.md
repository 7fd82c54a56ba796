# A joiner applied its own recovery timeout to the run

**Found by** a model that tested e13a3b1.

**Symptom.** The founder had `--recovery-timeout-s 300`. A plain node that started during a pause restarted the job after 31 s.

**Cause.** `contacts.json` held only the lease. The transport of a joiner also used its own lease for the stall timeout.

**Fix.** The contact file names the recovery timeout, and a joiner takes both values from it. Its own apply only to a file of an earlier
release.

**Cost.** A short `--recovery-timeout-s` on a new node no longer hastens the restart of a silent run. A node with `--seed` has no contact
file, and keeps its own stall timeout, which affects only when it redials.

**Test.** `test_joiner_waits_for_the_recovery_timeout_of_the_run_beyond_its_join_timeout`,
`RunLiveness.RecoveryTimeoutOfTheRunReplacesThatOfTheObserver`.
