# `check` injects no crash after a slow `make_search`

- **Found by.** A model that tested [R168](object-code-before-make-search.md), which caused it.
- **Symptom.** With a `make_search` of 3 s and a search of 5 s, `check` exits 2, and advises a problem of 5 s or more.
- **Cause.** Each fault waits until all nodes have joined. The joiners start `make_search` after the founder's, and the founder completes the search meanwhile.
- **Not fixed.** No fix was implemented. A longer schedule does not help, since it is already postponed. Concurrent constructions at the start do not suffice, since the first crash also
  waits for the replacements of earlier leavers. `check` would need spare nodes that have their search.
- **Test.** `test_check_injects_a_crash_after_a_slow_make_search`, an expected failure.

**Later.** The test passes since [every process constructs its search before it joins](../declared-derived-data.md).
