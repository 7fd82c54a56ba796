# Two rollbacks of a task blocked a client's write until the round ended

**Found by** a model that tested 4558818.

**Symptom.** The write failed with `uncommitted_update`, although the third execution had committed.

**Cause.** Each execution lists its update, and only a committed repetition removed an earlier entry, and only one.

**Fix.** A repetition removes the rolled-back entry as soon as its own is listed. Removing all equal entries at the commit would be wrong for two
equal tasks.

**Cost.** One more call for each repeated update. A crash within that round trip still leaves an entry until the round ends.

**Test.** `UncommittedUpdate.R220CommitReleasesTheUpdateOfATaskThatWasRolledBackRepeatedly`.
