# Nodes that left a full disk reported a failure

**Found by** a model that tested e13a3b1.

**Symptom.** They exited 1, and did not say what was saved.

**Cause.** The failed write of `end.json` threw before the report.

**Fix.** That write is a warning for a node that exits anyway, since the next node finds the members gone.

**Cost.** None.

**Test.** `test_end_that_cannot_be_stored_is_reported`.
