# Nodes exited with `std::bad_alloc` under `ulimit -d`

**Found by.** A model that tested the client journals. The model that fixed it found the cases of tables and caches.

**Symptom.** A node with a limit of 128 MiB exited after a client had read 200,000 distinct names, at 50 MiB of resident memory. Joiners with 192 MiB
exited beside a table of 300 MB, and a node with two caches aborted.

**Cause.** Each thread's stack of 8 MiB counts toward the limit, and the pool and the reserve started threads until none fitted. Placement and caches did not read the limit.

**Fix.** No optional thread starts if the stacks would then exceed half of `ulimit -d` or `ulimit -v`. Caches use part of what the stacks leave. Placement has [a limit of its own](address-limit-ignores-arenas.md).

**Failed attempts.** A pool of one thread [blocked the final snapshot](single-pool-thread.md), and a lower limit for placement
[kept snapshots from resuming](older-snapshot-waits-under-data-limit.md). The limit less the mapped size at the start was too high, because most threads start later. It
would also be too low after a rejoin, because the allocator keeps freed memory mapped.

**Cost.** Under a tight limit, the pool has at most four threads, and blocked tasks get no spare threads.

**Test.** `test_reads_of_many_names_end_no_node_with_a_data_limit`, `test_caches_fit_into_the_data_limit`
and `test_nodes_with_a_data_limit_tolerate_crashes_and_resume`.
