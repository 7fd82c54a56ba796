# A task above `memory.high` stalled node after node

**Found by** the long NFS scenarios, in 2 of 22 runs.

**Symptom.** The job neither finished nor failed within 45 s.

**Cause.** The kernel only stalls such a process. Its alert could end before its eviction, and a live process counts neither twice nor in a later run.

**Fix.** A node whose tasks still grow 3 s after it has exceeded that limit exits, so the limit acts like `memory.max`. See [the rule](../memory-exhaustion.md#which-deaths-count).

A model then saw the scenario fail in 3 of 3 runs. With its limit of 96 MiB, the network thread stalls for about a second at a time within 2 MiB above it.
The process needed up to 8 s to show the next MiB of growth, and was evicted or left as a straggler first, so its exit did not count. It now also exits once it has grown by 1/128 above the limit.
With 1/32, the scenario still failed in 2 of 4 runs; with 1/128, in none of 8. A node that stalls before that sample is still evicted first, and counts only after 60 s of silence, or not at all as a straggler.

**Cost.** A task that would have crawled to its end a few percent above the limit now ends its node. With swap space, the kernel keeps the group below the limit, and nothing changes.

**Test.** `memory.check_throttling_limit` of the NFS scenarios, and `AvailableMemoryTest.IsThrottledOnlyAboveTheHighLimitWithoutThePageCache`.
