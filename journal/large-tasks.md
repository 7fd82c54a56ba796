# Joins while the pending tasks are large

With 100 pending tasks of 10 MB, new nodes waited 5 to 27 s for work. `benchmarks/values/measure_joins.py` starts three nodes, and two more later. The host had
a load average of 35 to 80 on 32 vCPUs, and runs of one version differ by a factor of two.

A bag is cut into chunks by the size of the entries that were encoded last. That was the root, so the 100 children counted as small, and stayed together in chunks of up to 500 MB. Every steal
split such a chunk, encoded both halves and replicated them again, each as one log entry.

A stack now encodes three sample tasks before it cuts, a task above 128 KiB is a chunk of its own, and up to 16 threads encode a bag above 16 MiB. I did not measure these apart.

| Seconds until all workers are busy | Before | After |
|---|---|---|
| 100 × 10 MB, joining after 6 s | 5.4 to 6.2 | 0.6 to 1.0 in one run, 2.1 to 3.1 in the other |
| The same, joining after 8 s | | 0.6 to 1.0 |
| The same, joining after 1 s | 11 to 24 | 3.1 to 5.1 |
| The same, starting with the job | 7.9 to 27 | 4.1 to 8.8 |
| 2 × 10^7 children, joining after 5 or 6 s | 0.03 | 0.03 |
| The same, starting with the job | 2.8 to 2.9 | 3.1 to 3.8 |

## Nodes that start with the job

A node that was present when the children were spawned waited until all of them were committed. The founder's network thread needs 2.7 s of CPU time to copy 1 GB into log entries and
to encrypt it for two backups, and 42% of all CPU time is page faults. Even without the copy, two transfers of 1 GB take 1.6 s at 10 Gbit/s, after a root task of 0.7 s.

A part of the children cannot commit alone: after a crash the root would run again and spawn the stolen ones a second time. Only sending before the commit, with a thief that can roll
back, removes the wait. That was built later (speculative-steals.md). At a load average of 70, three runs each:

| Seconds until all workers are busy | Starting with the job | Joining after 1 s | `sequential` with empty tasks, for the time of the root task |
|---|---|---|---|
| 100 × 10 MB | 1.0 to 1.4 | 0.1 to 0.5 | 0.9 |
| 2 × 10^7 children | 1.8 to 2.2 | 0.8 to 1.2 | 1.5 |

The rest is the root task and the encoding of its children: other nodes start 20 ms after the second worker of the first node. A bag of the user's own type is not sampled, so its first oversized chunk is still encoded whole.
