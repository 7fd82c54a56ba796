# A leaver missed the replacement of its only voter, and exited with a last copy

**Found by.** The simulator, with `--overlaps` and seed 7203781.

**Symptom.** With one replica, a leaver exited with `quorum_lost` beside a healthy replacement. The run was lost without a final snapshot.

**Cause.** A crashed joiner was still a member, and the views that admitted the replacement and gave it the vote did not reach the leaver. The previous voter then left. The leaver should have asked the run's contacts, but began only when its quorum was overdue, and by then the wait for their answer had already ended. A contact would also have answered only an evicted node.

**Fix.** The pings begin with the exit of the voters, and a contact sends a member the views that it lacks (R153). The second part alone did not fix the seed.

**Cost.** The survivors of a lost majority ping the contacts a few seconds earlier. They give up at the same time as before.

**Test.** `PartialPartition.R153LeaverLearnsOfItsReplacementFromTheContacts`.
