# The last check of the promises before release 0.5.0

A model that wrote none of the code made this check, from the brief and the manual. It ran the unchanged programs as separate processes,
in network namespaces or on loopback, on 7 CPUs of one shared host. It found one wrong answer, which is partly fixed, and no lost, repeated or stale update. The promises of timing were missed on saturated CPUs.

## Records

| Kind | `2623e57c` | `b1e90825` (the last build) |
|---|---|---|
| **A.** An earlier tester's recorder and linearizability checker: 5 or 7 nodes, a search with rounds, and 7 concurrent clients (tool, C++, Python, monitor) that are replaced at random | 16 records: 466,473 calls of 901 client processes, 650 rounds, 761 faults, of which 67 killed all nodes | 3 records: 24,742 calls of 124 client processes, 37 rounds, 81 faults, of which 5 killed all nodes |
| **B.** `tools/promises` on 7 nodes, with `--excuse-silence` | 2 records: 4,312,000 tasks, 203,245 calls, 90 killed nodes, 39 pauses, 97 partitions. The second has 6 kills of all nodes. | 2 records of one seed: 2,744,000 tasks, 126,824 calls, 26 killed nodes, 25 pauses, 48 partitions. The first shared its CPUs with A and C, and failed two checks of timing. The second ran alone, and passed all six. |
| **C.** New recorder and checker: each client makes one call, from the job's first moment. All nodes are killed 0 to 300 ms after a reply. | 28 jobs: 554 calls, 84 kills | 13 jobs: 225 calls, 39 kills |
| **D.** An earlier tester's Python job with Python clients | 2 jobs: 11,841 calls, 41 faults, of which 4 killed all nodes | Not run |

A's faults are kills, pauses, isolation, partitions, one-way loss, broken links, leaves and suspensions, up to three at once.

A further series began on `1a8cac3f`, which was rebuilt as `b1e90825` meanwhile, so its tool and Python clients ran both. Three records of A (100,528 calls, 151 faults) and 24 jobs of C (538 calls, 72 kills) passed.
Its record of B (67,960 calls) failed one check: a node that started from the rebuilt program was refused, correctly, and exited 1.

## Promises

| Promise | Evidence | Verdict |
|---|---|---|
| The result is exact, and each task counts once | Counts, checksums, keyed spawns, claims, accumulators and records of every round in A, B and D; the solution files of A | Held |
| A restart never changes the answer | The directed case below | **Broken** on `2623e57c`. The last build is exact for acknowledged calls, and still wrong for pending ones. |
| Done comes after the last task, within 5 s | B: at most 1.1 s | Held |
| No read is stale, and no restart takes back a reply | A to D, including each client's first call | Held |
| A client's calls take effect once, in order, and each gets a reply | A; C for single calls | Held. 726 calls of A ended with `unreachable`, and were checked with either outcome. |
| A task's `add` is visible within 10 s | A: at most 2.3 s | Held |
| Table entries never change, and a repeated task undoes no client's write | A; D for tables | Held |
| Set-up operations take effect once | Counters of each round in A | Held |
| A node that is silent past its lease is fenced | On `2623e57c`, 50 nodes of B and 7 of A were silent for two leases, and were evicted | Held there. On the last build and saturated CPUs, B's checker **failed**: 4 of 12 such nodes were still members after 4 s. It assumes a lease of 2 s, which the manual lets grow under load; the actual lease was not recorded. Run alone, 12 of 12 were evicted in time. |
| Two crashes among five or more nodes need no restart | A: 228 fault steps; B | Held. The checker failed one record: a leave had reduced five voters to three, and two of those were killed 17 ms later. The manual covers only one crash among four nodes. |
| After a kill of all nodes, the job resumes without an operator | A to D | Held |
| New workers have work within 2 s | B's first record on `2623e57c`: median 0.23 s; two nodes that were themselves silent took up to 5.2 s | Held without restarts. **Missed** in B's second record, on shared CPUs: 20 nodes that started after a kill of all took up to 3.0 s. On idle CPUs, such nodes took at most 1.93 s. **Missed** on the last build and saturated CPUs, without a restart: up to 9.9 s. Run alone, it held, with a median of 0.13 s. |
| Efficiency is at least 85% | Joins and leaves alone, on idle CPUs: 95.8%. B's first record on `2623e57c`: 82.3%, or 91.1% without the time of silent nodes. B's second: 70.7%, or 78.1%. | **Missed** with frequent pauses (a known issue), and with a kill of all nodes about every 45 s. A short run on saturated CPUs had 73.1% without any crash, and the last build's record on such CPUs had 67.9%. Run alone, it had 86.7%. |

## The wrong answer

Two rounds prune by one record. A client sees in `status` that the second has started, and stores a solution of that round. All nodes are killed, and the job resumes from a snapshot
of the first round. That round prunes by the replayed update, and reports 3 or 4 for an optimum of 100, without an error. An `add` reached the first round likewise. Without the kill, both are exact.

`find_required_snapshot` exempted these two operations from the wait for the round's snapshot. `66fa17a4` removes the exemption. Both cases are exact on `1a8cac3f` and `b1e90825`.

A call that is still pending at the kill reaches the earlier round too, also a register's `write`. That remains a known issue. The manual's remedy, to learn the round by a client's `read`, held in 6 of 6 cases, and in 2 of 2 on the last build.

## Mutations

A's checker rejected 11 of 11 mutations of a passing record: a stale read; a lost, a repeated and a reordered update; a missing solution line; a wrong accumulator; a decreased maximum;
a stale large value; a vanished table entry; a lost `add` of a client; and an undone write. C's checker rejected 195 of 195: a final value that is one too low or too high, and a lost creation. The records of B and D were not mutated.

## Not checked

More than one host, or more than about 7 members; runs over about 5 minutes; power loss, NFS, and full or damaged storage; memory limits; `--seed` members; backups and upgrades; `finish`, instances, caches,
skeletons and solvers; launchers and authentication. The other known issues were not reproduced.
