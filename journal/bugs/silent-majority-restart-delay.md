# The recovery timeout ran twice

**Found by** a model that tested e13a3b1.

**Symptom.** With three of five voters paused, the job restarted after 62 s, not 30 s.

**Cause.** The members waited 30 s for a quorum. Each then became an observer with no memory, and waited 30 s again.

**Fix.** The observer knows that it has spent the timeout, and waits only the 5 s of a stale contact file. That holds while the file is the
one that it read during the outage, or says that its writer lacks a quorum. Any other file shows a majority beyond a partition, which gets
its full timeout.

**Rejected.** No second wait at all: a node that is cut off would end a healthy majority at its first pause of 5 s.

**Cost.** Two fields in `contacts.json`. A run with a restart marker keeps the second wait, since it can have no successor and its survivors
would only exit sooner.

**Test.** `test_survivors_of_a_silent_majority_wait_for_one_recovery_timeout`,
`RunLiveness.MemberThatHasLostTheQuorumWaitsAgainOnlyIfTheRunHasHadOneSince`.
