# `cancel` exited 0 for a job that the next node resumed

**Found by** a model that tested e13a3b1.

**Symptom.** On a full disk the members stopped without `result.json`, and `cancel` reported success.

**Cause.** It accepted the members' word.

**Fix.** With a directory, it succeeds only once the file exists. It writes the file itself if the members have not, and otherwise exits 1
with the cause.

**Cost.** None.

**Test.** `test_end_that_cannot_be_stored_is_reported`.
