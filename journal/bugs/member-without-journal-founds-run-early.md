# A member without a journal founded the next run at once

- **Found by.** A model that tested [R139](restart-precedes-journal-writes.md).
- **Symptom.** With 72 paused nodes and one replica, `lifeline restart` lost up to 196 of 200 increments, although all holders wrote their journals.
- **Cause.** Only a member that had written a journal waited for those of the others.
- **Fix.** Every superseded member waits if its view has a restart marker that no snapshot has lifted.
- **Cost.** Those members wait 5 s too.
- **Test.** `test_superseded_member_without_an_object_replica_waits_for_the_journals`.
