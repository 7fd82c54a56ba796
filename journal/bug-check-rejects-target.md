# `check` rejected a search with a target

**Found by.** A model that tested e13a3b1.

**Symptom.** It failed because 111 and 112 differ, although both reach the target.

**Cause.** With a target, the value depends on timing, as the witness does.

**Fix.** The field `value` of a result that also has `is_found` and `witness` is not compared. `is_found` still is.

**Cost.** A user's own report with these three fields is checked less.

**Test.** `ResultComparisonTest.AcceptsAnyValueThatReachesATarget`
