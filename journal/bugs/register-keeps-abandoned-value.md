# A later round pruned by the register value of an abandoned task

**Found by** a model that tested c87a65d0.

**Symptom.** Without any fault, a search in two rounds gave a minimum of 9 for 5. With a record instead of the register, it did not.

**Cause.** A finished round kept the marks of records, but erased those of registers, as if their tasks had committed.

**Fix.** Registers follow [the rule for records](../abandoned-values.md). For a number, the home keeps the best committed value, so tasks also confirm the updates that a provisional value masks.

**Cost.** One more deferred operation for a register in each publication with such an update, which already confirms it for R220. It was not timed.
If the register holds no number, or tasks update it in both directions, the later round fails with `rolled_back_update_read`.

**Test.** `test_round_does_not_prune_by_the_value_of_an_abandoned_task[register-after-finish]` and `AbandonedValue.*`.
