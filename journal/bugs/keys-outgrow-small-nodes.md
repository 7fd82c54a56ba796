# Keys outgrew the small nodes of a job (partly open)

**Found by** a model that tested this release.

**Symptom.** Three nodes of 200 to 1,000 MiB beside three of 3,000 MiB were all killed for lack of memory in a `spawn_unique` search, and the job could restart.

**Cause.** Nothing slowed the insertions while partitions moved away. Placement also shed the backups first, and counted a primary, which holds the whole index, like a backup.

**Fix.** R145 pauses the partitions of a member that is short of memory while one of them moves. The choice of owners counts a key partition twice, and a node queues keys up to a 32nd of its limit.

| Largest peak of the small nodes, MiB; one run each under a load of about 90 | 200 MiB, 5 × 10^7 keys | 400 MiB, 10^8 keys | 1,000 MiB, 2 × 10^8 keys |
|---|---|---|---|
| Before | 287, with mapped blocks | 597 | Killed, in the tester's run |
| The pause alone | 281 | | |
| All three (kept) | 226 | 408 | 861 |
| Also `malloc_trim` after each move | 277 | 433 | |

I had expected the pause alone to suffice. The trim gained nothing, since the peak follows the first growth, and depends on its speed.

**Open.** A node takes 130 to 200 MiB beyond the reported sizes at which it pauses: its buffers, and the growth until the next view. So nodes of up to about 400 MiB can still exceed their limit.
A fix must start the moves earlier for such nodes, without taking replicas from a job whose nodes are all small.

**Cost.** The search stalls during those moves, also when nodes join a job whose keys fill over two thirds of its memory.

**Test.** `MemoryPause.R145StopsThePartitionsOfAFullMemberOnlyDuringAMove`, and the expected failure `test_keys_fit_small_nodes_beside_large_ones` (heavy).
