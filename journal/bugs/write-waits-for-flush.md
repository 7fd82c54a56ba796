# A client's write waited 4 s for the confirmation of a task's update

**Found by** a model that tested 0.4.0.

**Symptom.** A write after one `update_min` of a short task took 4.1 to 4.8 s in 14 of 14 cases, instead of under a second.

**Cause.** The confirmation is a deferred update, and a busy shard flushed those at every fifth checkpoint, unless one updated a record.

**Fix.** A batch with such a confirmation has the same marker as one with a record, so it is flushed after its checkpoint.

**Cost.** A node whose tasks keep making such updates flushes all its `add` calls at each checkpoint, up to five times as often.

**Test.** `PackedUpdates.ConfirmationOfATaskUpdateMakesItsBatchUrgent`. It replaces an expected failure that measured the time of a real write.
