# Nodes exited under `ulimit -v`

**Found by.** A model that tested [the fix for `ulimit -d`](data-limit.md).

**Symptom.** A single node with caches failed with `EAGAIN` at 768 MiB with one worker, at 1 GiB with 8, and at 2 GiB with 32. Joiners with 1 GiB exited
with `std::bad_alloc` beside a table of 600 MB.

**Cause.** Each malloc arena reserves 64 MiB of address space, and a node allowed two per worker and eight more. Placement ignores the limit.

**Fix.** The arenas reserve at most an eighth of the limit, at [some cost](cache-under-data-limit-aborts.md). The single nodes now finish.

For the joiners, a process reports a second limit, which only placement reads, because [one limit for both](older-snapshot-waits-under-data-limit.md) kept snapshots from resuming.
Replicas may fill what the stacks leave, less 256 MiB, or half of it if that is more.

**Failed attempts.** With three quarters, a joiner with 448 MiB peaked at 444 MiB, and exited in two of three runs. With half, it still exited in two of four: threads that
preceded the workers had reserved up to three arenas, so the arenas are now limited before the first thread. Then 5 of 5 runs passed.

**Cost.** Under a tight limit, a shard can get fewer backups than would have fitted.

**Test.** `test_caches_fit_into_the_data_limit[as-1024-8]`, `test_joiners_with_a_mapping_limit_get_only_the_replicas_that_fit`
