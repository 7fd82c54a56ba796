# Leaves with gigabytes of keys on limited links

**Found by.** A run on many machines with links of 50 MB/s: 20 of 82 leavers were killed at their deadline, joins took 3.6 s, and the founder was evicted.

**Attempt to reproduce.** Eight nodes with one worker each ran `closure-benchmark` in network namespaces on one loaded host. At 1.5 × 10^8 tasks and about 3.4 GB of memory for each node, all links were limited to
400 Mbit/s. Twice, two nodes left while two joined. All four leavers exited 0, the joiners had work after 0.24 to 0.47 s, and no node was evicted. This was one run.

**Observed.** The leavers used their whole notice, and their processes ended after 10.4 and 10.5 s. The search made almost no progress during the copies, which precede key flights (R53).

**State.** Open, and no fix was tried. The late joins and the eviction were not reproduced.

**Test.** `test_nodes_with_many_keys_leave_within_their_notice_on_slow_links`, an expected failure. Two of six nodes leave after 500,000 tasks, on links of 4 Mbit/s that the search
saturates. A leaver exits 1 with an incomplete handover. On links of 1 Gbit/s both exit 0. Whether the copies or the queued keys take the time was not traced.
