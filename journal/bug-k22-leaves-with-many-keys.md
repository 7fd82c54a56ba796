# Leaves with gigabytes of keys on limited links

**Found by.** A run on many machines with links of 50 MB/s: 20 of 82 leavers were killed at their deadline, joins took 3.6 s, and the founder was evicted.

**Attempt to reproduce.** Eight nodes with one worker each ran `closure-benchmark` in network namespaces on one loaded host. At 1.5 × 10^8 tasks and about 3.4 GB of memory for each node, all links were limited to
400 Mbit/s. Twice, two nodes left while two joined. All four leavers exited 0, the joiners had work after 0.24 to 0.47 s, and no node was evicted. This was one run.

**Observed.** The leavers used their whole notice, and their processes ended after 10.4 and 10.5 s. The search made almost no progress during the copies, which precede key flights (R53).

**State.** Not reproduced, and nothing was changed. Links that cannot carry the first copies within the notice remain a known issue.
