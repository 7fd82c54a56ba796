# A repeated step of set-up code erased a client's update

**Found by** a model that tested 4558818.

**Symptom.** Set-up code destroyed an absent accumulator, wrote 0 to a register that held 0, or destroyed a table with no entry on some shards. A
client then updated the object. After a kill of all nodes the update was gone.

**Cause.** Only a change stamped an object. So the reply waited for no snapshot with the step's record, and the step ran again after the replay.

**Fix.** Every step stamps the value and the existence of its object. That includes reads: `if (sum.read(context) > 0) sum.destroy(context)` lost the
update in the same way.

**Cost.** A client's first operation on an object after set-up code has read it waits for a snapshot.

**Test.** `ClientLogs.R201RepeatedSetUpStepWithoutAnEffectUndoesNoUpdate`, `ShardLogTest.StepThatDestroysATableStampsItOnAShardWithoutEntries`.
