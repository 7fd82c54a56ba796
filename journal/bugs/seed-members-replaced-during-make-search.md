# A replacement of all `--seed` members during `make_search` loses the job

- **Found by.** A model that tested [R168](object-code-before-make-search.md), which caused it.
- **Symptom.** All members of a job with `--hosts` or `--seed` members leave while their replacements run `make_search`. The job stops, and nothing is saved.
- **Cause.** Those joiners hold no replica yet, and such a job has no snapshot.
- **Not fixed.** It is an accepted cost of R168, which prevents a wrong result. No fix was tried.
- **Test.** `test_seed_joiner_in_make_search_replaces_all_members`, an expected failure.

**Later.** Such jobs now [save snapshots](../storage-writers.md). `test_work_survives_the_replacement_of_all_members_during_make_search` replaces the test.
