# The bound of a recreated record did not spread

**Found by.** A model that tested e13a3b1.

**Symptom.** After `destroy`, `create` and a leave of the home, no node's cached bound improved in that round.

**Cause.** A backup keeps its list of changed records. As the new primary it announced the new record, which nobody watched. Every
node then took it for watched.

**Fix.** Only watched records are announced.

**Cost.** None.

**Test.** `ObjectStore.AnnouncesNoRecreatedRecordThatNobodyWatches`
