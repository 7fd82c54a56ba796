# The incumbent survived a restart from the root

**Found by** a model that tested 4558818.

**Symptom.** `status` showed the discarded incumbent and proven bound.

**Cause.** `restart --from-root` left progress.json.

**Fix.** It deletes the file, and the earlier runs are fenced.

**Cost.** None.

**Test.** `test_restart_from_the_root_discards_the_stored_incumbent`.
