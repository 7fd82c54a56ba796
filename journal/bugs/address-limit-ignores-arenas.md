# Nodes exited under `ulimit -v` (partly open)

**Found by.** A model that tested [the fix for `ulimit -d`](data-limit.md).

**Symptom.** A single node with caches failed with `EAGAIN` at 768 MiB with one worker, at 1 GiB with 8, and at 2 GiB with 32. Joiners with 1 GiB exited
with `std::bad_alloc` beside a table of 600 MB.

**Cause.** Each malloc arena reserves 64 MiB of address space, and a node allowed two per worker and eight more. Placement ignores the limit.

**Fix.** The arenas reserve at most an eighth of the limit, at [some cost](cache-under-data-limit-aborts.md). The single nodes now finish.
The joiners' case is open, because the limit for placement [was undone](older-snapshot-waits-under-data-limit.md).

**Test.** `test_caches_fit_into_the_data_limit[as-1024-8]`. `test_joiners_with_a_mapping_limit_get_only_the_replicas_that_fit` is expected to fail.
