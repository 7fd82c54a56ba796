# Uninitialized array elements get equal nodes refused (open)

- **Found by.** A model that wrote programs from the manual.
- **Symptom.** `make_search` wrote only the used elements of each neighbor list. Every process but the first was refused.
- **Cause.** The stack is zeroed once, and calls inside `make_search` then leave other bytes there. The fingerprint covers every element.
- **Failed attempt.** With GCC 12's `-ftrivial-auto-var-init=zero`, the same program was still refused.
- **Failed attempt for the heap.** With `mallopt(M_PERTURB)`, `malloc` fills its blocks, but not those from the thread's cache: 1,013 of 1,024 bytes stayed stale. An untouched block of 256 MiB also became resident.
- **What is not affected.** Padding is never hashed. `lifeline restart --accept-derived-data` lets one node resume the saved work.
- **Why it is open.** An unused element and one that differs by a rounding error look alike, and ignoring the second gives a wrong result. The refusal and the manual now name this cause.
- **Test.** `test_node_with_another_unused_array_element_is_admitted`, an expected failure
