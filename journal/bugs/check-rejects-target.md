# `check` rejected a search with a target

**Found by.** A model that tested e13a3b1.

**Symptom.** It failed because 111 and 112 differ, although both reach the target.

**Cause.** With a target, the value depends on timing, as the witness does.

**Fix.** The field `value` is not compared if the search `stops_at_target()`. `is_found` still is.

**Failed attempt.** Recognizing such a result by the fields `is_found` and `witness` also hid a wrong `value` in a user's own report.

**Cost.** None.

**Test.** `ResultComparisonTest.AcceptsAnyValueThatReachesATarget`, `ComparesTheValueOfASearchWithoutATarget`
