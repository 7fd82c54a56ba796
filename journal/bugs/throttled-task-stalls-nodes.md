# A task above `memory.high` stalled node after node

**Found by** the long NFS scenarios, in 2 of 22 runs.

**Symptom.** The job neither finished nor failed within 45 s.

**Cause.** The kernel only stalls such a process. Its alert could end before its eviction, and a live process counts neither twice nor in a later run.

**Fix.** A node whose tasks still grow 3 s after it has exceeded that limit exits, so the limit acts like `memory.max`. See [the rule](../memory-exhaustion.md#which-deaths-count).

**Cost.** A task that would have crawled to its end a few percent above the limit now ends its node. With swap space, the kernel keeps the group below the limit, and nothing changes.

**Test.** `memory.check_throttling_limit` of the NFS scenarios, and `AvailableMemoryTest.IsThrottledOnlyAboveTheHighLimitWithoutThePageCache`.
