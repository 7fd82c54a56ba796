# A new build resumes over other derived data (open)

Found by a model that tested 4558818.

- **Symptom.** After `lifeline restart --accept-build`, a job whose weight file had been reordered finished with 265856 for 179700.
- **Cause.** The saved fingerprint is compared only within one build, because another may hold the same data in another form, or import another mathematical function.
- **Fix.** None yet. Comparing across builds would refuse most upgrades, so the operator needs a second, separate acceptance, and snapshots need the version of the fingerprint.
- **Cost.** None.
- **Test.** `test_accepted_build_with_other_derived_data_is_refused`, an expected failure
