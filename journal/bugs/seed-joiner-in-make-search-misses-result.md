# A `--seed` joiner in `make_search` misses the result (open)

- **Found by.** A model that tested R168, which caused it.
- **Symptom.** The job ends while the node constructs its search. The node exits 1 after its join timeout.
- **Cause.** It is in no view and has no shared directory, so nothing tells it of the end.
- **Attempts.** None. R168 stays, because the wrong answer that it prevents is worse.
- **Test.** `test_seed_joiner_in_make_search_learns_the_result`, an expected failure
