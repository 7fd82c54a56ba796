# The copies to a paused learner blocked all other copies of their sender

**Found by** a model that read `Replication::admit_copies`.

**Symptom.** A node runs about eight copies at a time. If all eight went to a paused learner, no other started until that was evicted.

**Fix.** The copy to a learner that has acknowledged nothing for a quarter of a lease occupies no slot, and no further one to it starts.

**Test.** `HandoverOrder.R52CopiesToAPausedLearnerDelayNoOtherCopy`.
