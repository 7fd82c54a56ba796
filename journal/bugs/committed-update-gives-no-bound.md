# A committed update behind a provisional value gave no bound

**Found by.** A model that tested the fixes.

**Symptom.** While a long task held a provisional 100, another task's committed `update(95)` left all workers without a bound.

**Cause.** An update was confirmed only if it was the record's best value. That sufficed until [bounds came from committed values
alone](gap-doubles-after-rollback.md).

**Fix.** Every task's update of a marked record is confirmed.

**Cost.** One deferred update for each such call.

**Test.** `R27CommittedUpdateBehindAProvisionalValueBecomesTheBound`
