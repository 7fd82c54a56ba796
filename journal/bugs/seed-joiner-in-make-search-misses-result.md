# A `--seed` joiner in `make_search` missed the result

- **Found by.** A model that tested R168, which caused it.
- **Symptom.** The job ended while the node constructed its search. The node exited 1 after its join timeout.
- **Cause.** It is in no view and has no shared directory, so nothing told it of the end.
- **Fix.** Its probes subscribe to the end, and each contact treats it like an evicted node. It accepts only the result of a run that it has seen running.
- **Cost.** A contact keeps its connection to such a joiner open until the admission.
- **Test.** `test_seed_joiner_in_make_search_learns_the_result`
