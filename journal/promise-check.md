# The promise check and the outage tests

The check was written from the documents, by someone who had not written the system.

## Design

| Question | Options | Choice |
|---|---|---|
| Partitions | A TCP proxy acknowledges data itself. An output rule makes `send` fail with EPERM. A forward rule on a bridge drops silently. | The bridge. Namespaces have no names and end with a pipe, so nothing can be left behind. |
| Client histories | A general linearizability search; counters | Counters. An increment returns a unique value, so sorting finds stale reads and lost or repeated updates in millions of operations. |
| Efficiency | A second, static run; the system's own accounting; task time by the tasks' clocks over granted time by the recorder's | The last: it trusts no accounting, and no static run exceeds 100%. |
| Leaks | Under churn, no process lives long enough to show one. | Two nodes are paused and cut off, but never removed. |
| Power loss | | A copy of a mounted ext4 image, which lacks the writes still in its page cache. |

## Bugs found

1. **A permanently broken link delayed done to 7.6 s after the last task.** The evicted endpoint joined again within
   10 ms, its new neighbor gave it a second lease for the first contact, and the next eviction came 4.5 s later. The
   waves never had a gap. Now the second lease scales with the member count up to 64, and a fenced node that accuses a
   peer waits half a lease. By arithmetic, the first alone leaves two stalls of 3 s in a row and the second alone one
   of 4.9 s; they were only run together. From 64 nodes on, the margin to 5 s is thin.
2. **A node on a copy of the job directory joined the live run.** Its shard files and markers would go to the copy.
   Waiting for a refresh of the contact file proves identity but adds up to 1 s to every join, and a challenge file
   blocks joins on a full disk. So equal inode numbers admit a node at once, and otherwise it waits for a refresh.
3. **A full disk lost the finished result.** The nodes now print it.
4. **One node that started during a long pause destroyed an intact run.** It claimed the next run, found a restart
   marker and stopped, and the paused nodes then saw a successor and dropped the clients' writes. Now it looks for the
   marker first if any contact is only silent. The check after the claim stays, since that is the one that R13 needs.
5. **A coordinator that was cut off from three of six voters hung the job** if its successor was not among them. It
   chose to evict itself, but an eviction must leave a responsive majority, and it counted only the three that it
   reached. It now also counts voters that others have probed for it.
6. **Object sessions never expired under churn.** Long-lived nodes grew from 15.4 to 26.5 MiB in 53 minutes. Plain churn
   on loopback showed little (0.1 MiB in 200 replacements), but a snapshot did: one object shard held 1,378 sessions of
   the 1,378 ever opened. An expiry required one primary for 150 to 300 leases, and primaries changed sooner. Now a
   primary submits an expiry after every 2 leases of its term, and the replicated session counts them. Time in shorter
   terms is not counted, which only delays an expiry. The soak has not been repeated with this change.

## Wrong guesses in the checker

- The first run had 77% efficiency. The estimate for waiting claims had been 2.5%, counting only silent homes. But a
  commit needs all three replicas, so one silent node of eight stalls most workers until its eviction: 224 of 1,242
  worker-seconds, with a fault active about half of the time. That is inherent. The checker prints the plain figure, and
  applies the limit without claims of over 0.5 s, which it excuses for at most two leases for each disruption.
- Descriptors grew by 27 in a run of 25 s, by medians. An isolated node dials its peers, from 17 descriptors to 51, and
  was back at 21 after the repair. A leak raises the minimum, so the checker compares minima, over at least 10 s.

## The first soak

About 70 minutes with 10 nodes: 1,361 starts, 1,011 leaves, 362 kills, 344 pauses and 744 partitions. Promises 1 to 4 passed, over 112
million tasks and 1,898,915 client operations. Two checks failed:

- Memory grew by 9.5 MiB, to a peak of 29.3. With the fix of session expiry, a short run's snapshot is 178 kB after 105 replacements
  instead of 230 kB, and 189 kB after 150. So growth has slowed, and is not shown to stop.
- One joiner had all workers busy after 2.57 s, beyond what an overlapping silence excuses. The cause was not traced.

The binaries predated that fix and the one for joiners behind a silent node (placement.md), so the soak must be repeated.

## The second check

Made from the documents and the diffs, without having written the system. It found no wrong result, lost task or stale read.

### Faults in the checks

1. **The efficiency check did not test promise 5.** It removed silent nodes from the granted time, and then the claims that
   waited for them. It also counted a sleep through a pause as task time, so a pause was credited twice. The default is now
   task time over all granted time, and 2 s from the start of any node that is not itself silenced. `--excuse-silence` gives
   the old condition, which the test with the default fault rate uses.
2. **Gaps.** Added: a map in the result, a task's read after each claim, values that no increment returned, order within one
   client without the clock tolerance, and at least one rejected message.
3. **The read and home-move scenarios passed without each of the three guards of the one-round-trip read** (term, version, learners). Each
   guard now has a scenario that returns a stale value without it. The first attempts passed with the defect: a deposed
   primary with uncommitted entries answers nothing, and a reader that learns the eviction drops the queued reply.
4. **One default seed in 1,500 reached the collection of large results.** With `--large-results`, 3 of 300 seeds failed
   `durability`. The checker had taken the next state that it saw for the committed one, which is wrong since commits are held
   back for a learner. It now compares with the exact commit index. A promotion one entry too early fails 50 of 600 seeds.
   With the change, 250 further seeds with large results pass.

### Records

Promises 1 to 4 held in each row. *Silent* is the share of the time with a paused or partitioned node. A *late* joiner
exceeded 2 s while another node was silent; none did otherwise, apart from joiners that were silenced themselves.

| Commit | Nodes, settings | Starts, leaves, kills, pauses, partitioned | Silent | Efficiency | Old measure | Late joiners |
|---|---|---|---|---|---|---|
| 8842b39 | 38 to 46 on 32 machines, `plan.toml` | 82, 35, 6, 6, 2 | 17% | 92.9% | 95.0% | 0 |
| b7e646a | 72, 50,000 map entries | 147, 54, 18, 16, 39 | 54% | 90.5% | 96.1% | 0 |
| b7e646a | 8, `--mean-gap-s 10` | 32, 17, 6, 5, 14 | 17% | 90.0% | 97.2% | 0 |
| b7e646a | 8, default rate | 80, 53, 20, 22, 47 | 57% | **69.8%** | 92.3% | **5**, up to 2.43 s |
| 8842b39 | 44, 200,000 map entries, beside builds | 88, 38, 8, 12, 25 | 52% | 88.3% | 95.5% | 0 |
| b7e646a | The same with two workers, beside builds | 130, 71, 18, 22, 43 | 51% | **84.7%** | 91.1% | 0 |
| 8842b39 | 8, crashes only, beside builds | 181, 85, 95, 0, 0 | 0% | 91.3% | 91.3% | 0 |
| 8842b39 | 8, `--mean-gap-s 15`, beside builds | 28, 15, 5, 5, 11 | 18% | 87.6% | 95.4% | 0 |
| 8842b39 | 8, `--mean-gap-s 5`, beside builds | 40, 23, 7, 6, 18 | 28% | **82.9%** | 93.3% | **1**, 2.29 s |
| 8842b39 | 8, default rate, beside builds | 64, 40, 15, 19, 41 | 52% | **67.8%** | 88.7% | **5**, up to 4.07 s |

So promise 5 fails as written on 8 nodes once some node is silent for more than about a fifth of the time, because a commit
waits for all replicas. That was not changed. The row with crashes only does not test promise 4.

Nine more records shared saturated CPUs with other builds and tests. Results and client histories were right in all of them, but
joiners took up to 12.6 s, three healthy nodes were evicted (see "CPU starvation" in simulator.md), and two evictions came after two leases. In two, nodes that were paused when the launching shell exited died of SIGHUP.
The plan and the rows above repeat those settings, some with fewer workers, under less contention.

The resource check failed at 72 nodes: the minimum of one node's descriptors grew by 24, against a limit of 16. The counts
move in both directions around one per member, so this looks like connections to moving object shards; the cause was not
traced. A map of 200,000 entries raised the peak memory to 111 MiB.

A separate program ran 1,440 rounds of 1 to 90,000 tasks on 8 and 40 nodes through 642 crashes, and compared eight kinds of
maps and sets with a sequential recomputation after every round. All were equal, also across three restarts.

### Changed tests

| Change | Verdict |
|---|---|
| The shard checker reads all replicas before every view (b1946cf) | Stricter: the same checks at more points. |
| The burst of 200 joiners (d747259, 090f359) | As strict. The earlier case is unchanged on every host, and the stretched one is additional. |
| `check` waits for joins before each fault (fade4aa) | No assertion changed. Its faults no longer hit a node that is still joining. |
| The workload of `CollectionOfLargeResultsOutlivesViews` (fbba3e6) | The old job had less work than the 1.1 s of start-up, so the test never saw its request. The assertions are the same. |
| Writes and minima on a quarter of the objects (f14a795), new draws in the random seeds, the promotion scenario (ec8d1b2) | No limit is looser. |
| `EvictionWithoutFaultIsCaught` waits three leases (3272eda) | As strict: the same mutation and expected message. Without the wait, the liveness checker reports the demotion first. |
| Directed scenarios replace `RareInterleavings` (0651e16) | Stricter, since a pinned seed is another run after any change. I reverted five fixes in one build: the leaver's, the victim's, the checker's, the delayed confirmation and the voters' probes. Seven of the scenarios, at least one for each fix, then failed on all three seeds. |
| Starvation among the random faults, and combined deltas in the model (fda93ed) | No check is looser. Every seed is now another run. |
| `--excuse-silence` no longer excuses stalled claims (8531ae4) | Stricter: the denominator can only grow. The removed defect tested the bound of that excuse, and "efficiency 84" still fails the check. |
| `--excuse-silence` no longer excuses a joiner for the silence of other nodes (828ae55) | Stricter, and its test now expects that violation. The check without the option is unchanged. |
| The efficiency of `promise_search.cpp` with spare threads | Not inflated. With a temporary counter around the sleep, none of 650,000 tasks began while `--workers` others were sleeping (8 nodes of 3 workers, 12 pauses, 9 crashes). A task sleeps before its claim, so an extra permit covers no sleep. |
| The thread limit counts the final task's thread (f020bdb) | As strict: the assertion on the thread count is the same. |
| `wait_for_stable_members` reads one status; an input of 8 MB for 9 MB in `JoinerReceivesALargeInputOnce` (c2e834d) | The first is stricter. The second still fails on all three seeds without `AcceptanceNotice`. |
| `check` interrupts joins, and waits for restored replicas (dba03c4, 8219425) | One assertion more. Its other faults no longer hit a job that is copying replicas; the simulator's do. |
| `Barrier` moved to a header; a third build id in `test_shared_libraries.py`; 30 repetitions for 10 in `TaskRules` | The same assertions, in as many cases or more. |

## The second soak

63 minutes on 7cdb5aa, with the first soak's settings. Promises 1 to 4 and the resources passed: 100.8 million tasks, 1,705,105 client operations,
780 evictions, none of them false. The minimum memory of a long-lived node by eighths, from the second on, was 16.0, 16.3, 16.5, 16.6, 16.8, 16.8
and 16.8 MiB. Promise 5 failed as written, and passed with `--excuse-silence`: 75.2% efficiency with some node silent for 53% of the time, and
57 of 1,147 joiners above 2 s, all during a silence, up to 6.5 s. The fixes that the fresh seeds led to (simulator.md) came after this run.

## The growth of descriptors at 72 nodes

I expected a leak. Three more records (60 s, and twice 100 s with 50,000 map entries, beside builds) had growths of 7, 10 and **17**.
Each sampled the kernel's sockets of all nodes with `ss`, about every 12 to 20 s.

- Of about 58,000 sampled connections, none had been silent for more than 16.5 s; in the two longer records the maximum was 15.3 s. The idle
  timeout of 15 s works.
- In the first record, 98.8% of the pairs of a node and a peer's host had one connection. Most others had three, the number of clients.
- The node that grew by 17 stayed near 66 descriptors for 45 samples, and then near 83 for 55. Its accepted connections rose from 4 to 27, and 63
  of its 75 connections had carried data in the last 3 s. The node that grew by 14 did the same.
- About 83 is where most nodes stay: one connection for each member, and 11 other descriptors.

So nothing leaks, and no connection is kept without traffic. Every task may claim a key in any of 64 object shards. A node dials their owners,
and an owner is dialed by every member. The step fits a node that is given its first object shard; the records lack the shards' owners, so that
part is an inference. With more nodes than object shards the step grows with the cluster, and the check can fail there on a healthy system.
Neither the system nor the limit was changed. Routing requests through the tree would flatten the count, and add hops to each read.

## The third check

Made from the documents and the diffs since 67d6a90, without having written the system. It found no wrong result, lost task or stale read,
and three faults in liveness. All records used 8 CPUs of a shared host, in two or three concurrent jobs, and seeds that had not been used.

### Faults in the system

1. **A joiner with a large input stalled the job (8f1e2d8).** It was a member while the input was in transit, so waves and handovers waited for it.
   Below 10 MB/s it also requested a second copy, behind which its replication waited. It now downloads the problem and the round in pieces of
   1 MiB before its admission, and an evicted process keeps what it has. The timeout of a piece doubles, since a fixed one filled a link of
   1 MB/s with repeats. Rounds that are shorter than their download would prevent a join, so the fifth input comes with the acceptance.

   | 100 MB at 50 Mbit/s (`tc tbf`), 6 nodes | 828ae55 | 8f1e2d8 |
   |---|---|---|
   | Last task to the end of the round, with one crash | **20.3 s** | 0.005 s |
   | Two leaves during the transfer | **Both exit 1 after 10 s** | Both exit 0 within 0.14 s |
   | Longest wait of a client, with those leaves | **19.3 s** | 0.016 s |
   | Start to all workers busy; the link needs 16 s | 26.7 s | 16.8 s |

   A job that ends during the download, and a joiner that is told to leave during it, are not delayed. With the fix alone, 300 MB got three healthy
   joiners evicted: the network thread copied the problem for over a lease, on a loaded host. It now shares the buffer, and the repeated record had no eviction.
2. **A member received a large round about six times (8f1e2d8, simulated).** Each request for the view queued another copy: 4.8 s for 8 MB at 10 MB/s.
   Suppressing repeats for a lease was not enough, because a transfer that outlasts the lease delays the next one further. Clearing the suppression
   at a lost connection misses timeouts, which the transport does not report. So the sender answers with a small update on the same lane, and a gap
   before that update shows the loss.
3. **At 72 nodes, each return of a node with a broken link lasted 4.6 to 6.6 s until its eviction (a8ba32b).** No record exceeded the 5 s of promise 2
   (the maximum was 3.84 s), but a last task at the start of such a stall would. The cause was the second lease for a first contact. A process that
   was evicted without an outage now grants none: 2.6 and 3.8 s in the two returns that ended in an eviction. A link that is already broken when two other
   nodes first use it still takes about 4.7 s from 64 nodes on.

Each has scenarios that fail on all three seeds without the fix, except the copy of the problem. Every 23rd random seed now has a problem of 2.2 MB.

### Records of `tools/promises`

Promises 1 to 3 held in each row, and promise 4 in each but the one with broken links only, which does not test it. No joiner exceeded 2 s unless it was silenced itself.

| Commit | Nodes, settings, seed | Starts, leaves, kills, pauses, partitioned | Silent | Efficiency | Failed |
|---|---|---|---|---|---|
| 828ae55 | 6, 91001 | 25, 12, 7, 6, 18 | 64% | 88.3% | |
| 828ae55 | 8, broken links only, 91002 | 31, 22, 0, 0, 40 | 66% | 92.8% | |
| 828ae55 | 8, pauses only, 91003 | 23, 14, 0, 33, 0 | 63% | **84.1%** | Promise 5 |
| 828ae55 | 8, `--mean-gap-s 10`, 20,000 map entries, 91004 | 20, 6, 3, 5, 7 | 26% | 93.0% | |
| 828ae55 | 40, 50,000 map entries, 91005 | 72, 24, 6, 7, 15 | 60% | 94.2% | |
| 828ae55 | 72, 91006 | 106, 26, 6, 7, 13 | 60% | 93.7% | Descriptors, +21 |
| 8f1e2d8 | 8, 91011 | 44, 29, 11, 10, 17 | 54% | 87.7% | |
| 8f1e2d8 | 40, 200,000 map entries, 91012 | 62, 18, 7, 5, 10 | 56% | 94.7% | |
| 8f1e2d8 | 72, 91013 | 92, 12, 6, 8, 14 | 52% | 92.2% | Descriptors, +24 |
| a8ba32b | 8, 91022 | 41, 22, 10, 10, 23 | 55% | 85.7% | |
| a8ba32b | 72, broken links, inbound loss, pauses and crashes, 91021 | 102, 29, 4, 5, 20 | 59% | 96.0% | Descriptors, +27 |

In the row that fails promise 5, the paused nodes themselves hold 11% of the granted time; the others reached 94.7%. The growth of descriptors matches
the step of the previous section, and was not traced again.

The checker has three limits. It reads ids and epochs as those of one run, so its promise 4 reports false violations after a restart. It does not require
an eviction for a broken link. And only every 256th of its tasks blocks, so its efficiency says little about the searches below.

### Other programs

A closure of a random graph made every task claim a vertex, and then use `find`, `get_or_insert`, futures, record updates and accumulators. It held a mutex, `thread_local`
scratch and a reference to its result across operations, and wrote a solution file. An ordered branch-and-bound read its bound linearizably in every task.
Each ran on 8 nodes under the recorder's faults, with tasks of 1 ms. Every result and solution file equaled that of `sequential`, in one run.

| Commit | Program | Tasks | Leaves, kills, pauses, partitioned | Granted time spent waiting for objects |
|---|---|---|---|---|
| 828ae55 | Closure | 846,664 | 51, 14, 16, 31 | 52% |
| 828ae55 | Closure as a `Bag` | 846,664 | 25, 14, 15, 29 | 51% |
| 828ae55 | Closure, one worker, crashes and pauses only | 564,442 | 25, 44, 22, 0 | 28% |
| 828ae55 | Branch-and-bound | 1,557,821; 1.03 times `sequential` | 31, 10, 9, 22 | 23% |
| 8f1e2d8 | Closure | 564,442 | 16, 7, 7, 18 | 47% |
| a8ba32b | Closure | 423,256 | 14, 6, 6, 11 | 43% |

So such searches are far below 85% under dense faults; no static run was made for comparison. The closures exceeded the checker's limit of memory growth while their tables
filled, with peaks of 48 to 63 MiB. The `Bag` reached 115 MiB and then stayed near 108; that difference was not traced.

| Scenario | Commits | Outcome |
|---|---|---|
| A node is silenced at a join. After 1.0 to 1.8 s it crashes together with a backup neighbor, before or just after the repair. | All three | 69 times; exact, with no restart. |
| The same, but two of its neighbors crash | 828ae55, 8f1e2d8 | 41 times; exact, with **one restart**. That is a third fault, as docs/guarantees.md states. |
| One permanently broken link, 6 to 72 nodes | All three | 31 jobs; done at most 3.84 s after the last task, and 2.76 s on a8ba32b. |
| The coordinator and another node crash at the end of a search with a map of 2 × 10^6 keys | 8f1e2d8 | 3 jobs; exact, and each round ended within 1.7 s. |
| A stripped copy; a copy with one changed byte; another problem | 8f1e2d8 | Admitted; refused; refused. |
| `benchmarks/run.py recovery/crash`, maximum of three crashes, median and range of three runs | 8f1e2d8, a8ba32b | Silent: 2.27 s on both (2.17 to 2.32), against a goal of 2.5. With resets: 5 and 6 ms. |

The event log does not show demotions, so only the restart proves that the first two scenarios reached one. A large input breaks the 2 s of promise 5 on any link: six nodes
that start together with 100 MB were busy after 1.8 to 2.8 s, of which the founder needed 0.8 s. Memory alerts were checked only by `test_memory.py`.

## The third soak, and 32 machines

67 minutes on 828ae55, with the first soak's settings and `--duration-s 4500`: 126 million tasks, 1,793,655 client operations and 897 evictions, none of them
false. Promises 1, 2 and 4 and the resources passed. Efficiency was 89.0% of all granted time, with some node silent for 57% of it. Two checks failed:

- **Promise 3, for a wait of 52.7 s** by all three clients, two seconds into the run. No value was stale or lost. The host was evidently suspended: the
  recorder's own samples have the same gap, and no node logged a stall above 6.1 s on its monotonic clock. No other operation waited over 5 s.
- **Promise 5, for nine joiners.** silent-joins.md has the causes and the fixes.

`plan.toml` on 32 machines at a8ba32b, with two machines cut off for 8 s, passed all five promises: 82 starts, 30 leaves, 6 kills, 6 pauses, 38,986 client
operations, 97.0% efficiency, and joiners within 0.45 s. The clock tolerance was 100 ms. Resources are not sampled there.

## The fourth check

A model that wrote none of the code made 39 records of 7977629 on 12 CPUs, which it shared with CI. In one, the recorder crashed. The other 38 have 5,099 starts,
2,138 kills and 1.47 million client operations, with no wrong result, no stale or lost value, and no restart except after the kill of all nodes.

Beside `tools/promises`, it used an irregular tree whose checksums depend on the problem, the round's input and the tasks' payloads, with accumulators and registers.
That checker has its own tests of the result, the end and linearizability, and shares those of fencing and joins. It detected 10 of 10 corruptions of a record, and does not measure efficiency.

### Findings

1. **A confirmed snapshot could be deleted.** `lifeline snapshot` starts snapshot K + 1 while the manifest of K is being written, and the root shard's primary deletes K as
   failed. That made three snapshots fail in record 319792. With delays in `rename` and `remove`, the tool confirmed snapshot 2, and the job then restarted from snapshot 1.
2. **A stalling coordinator delays evictions and clients.** It was stopped for 300 to 700 ms at a time, with 10 to 300 ms in between, for 8 s. The isolated node was evicted
   all 66 times, but 7 times after more than two leases, at most 5.7 s. Clients waited for up to 7.9 s.
3. **Six nodes missed 85%** in both records, with some node silent for about 60% of the time. The nodes that were not silent reached 88.1% and 95.0%.
4. `record_run.py` runs out of hosts if leavers are still `active` at its next step.

### Records

In records marked *, the nodes shared one session, and so one autogroup's CPU weight, at a load average of up to 240. In the others each node had its own session.

| Scenario | Nodes, seed | Failed |
|---|---|---|
| `tools/promises` | 6, 652369*; 6, 777328 | Efficiency 79.5%; 84.2% |
| | 16, 234855* | None; 88.1% |
| The same, 100,000 map entries | 40, 489223 | None; 95.9% |
| | 40, 335632* | No result, by finding 4. Before that, 302 stalls of up to 5.5 s, and two evictions without an injected fault. One leave timed out, and memory grew by 15 MiB with the map. |
| A join and two kills during or after a third node's pause | 6, 59671*; 6, 932720*; 12, 96121*; 5, 254019; 36, 833056 | None |
| A join, and two kills up to 0.4 s after a partition | 8, 597520*; 6, 231311*; 16, 699946; 8, 191981 | None |
| | 10, 341066* | 10 joins |
| Joins during a silence, or kills, with `--replicas 2` | 8, 801590*; 8, 622001; 6, 578249 | None |
| | 8, 807719* | 8 joins |
| The same with three racks, also a whole rack | 9, 43715*; 12, 857238 | None |
| | 9, 814840* | 1 join |
| The same with tasks of 200 or 800 kB | 8, 747741*; 8, 202038; 8, 664559 | None |
| | 8, 686844* | 15 joins |
| The same when every task blocks | 8, 807878 | None |
| The same after a snapshot, with a problem of 3.2 MB and rounds of 4 MB | 8, 542310 | None |
| | 8, 62143*; 8, 319792* | 2 joins; 11 joins |
| Those inputs, and 22 restarts after all nodes were replaced and then killed | 6, 120583*; 6, 460895 | The restarting nodes took up to 5.6 s, of which 5 s are the documented wait. |
| Stalling coordinator | 8, 237515* | None |
| | 8, 620470*; 8, 154309 | 5 and 2 late evictions. In the first, the coordinator was evicted too, 9 times. |
| The home of 40,000 objects leaves 58 times under 6 million operations | 8, 263966 | None; clients waited for at most 0.11 s. |
| The same, with set-up code that creates and reads them one by one | 8, 966436* | 8 joins waited for 58 s of set-up. The round's end was recorded after 20 s, probably because each leave restarted the set-up code that records it. |
| 1.2 × 10^10 tasks; the two oldest nodes are killed 14 times | 6, 71912 | None |
| Six bursts of 200 joiners | 16, 552289 | None; busy within 0.59 s. No node sent over 1.7% of the transfers, and no lifeline named a departed node. |

Of the 47 late joins in the rows from the kills to the large inputs, 42 began at the start of the job or between two rounds, while my set-up code made 128 sequential calls and
no task existed; that is inferred from the times. The other five took 2.01 to 2.43 s. In the records with one session per node, none of 3,065 starts exceeded 2 s, restarts apart; the slowest took 1.97 s.

### Two changes to tests

- **b7c2fb0 is as strict as before.** It changes no assertion, timeout, workload or seed. Without root, 102 tests of four files passed, and the test of the weight was skipped; the weight is then not applied.
- **7977629 is as strict as before.** `ShardChecker` now discards a history when its node becomes a learner anew, and compares only in-sync replicas, as before. In seeds 55100000 to 55101499
  that happened 69 times, never to an in-sync replica. The 39 mutation tests pass.

## The fifth check

Another model that wrote none of the code ran each scenario of the fourth check on ac45695 with fresh seeds, though not at every node count. Up to 14 jobs shared 10 CPUs, which were
saturated at times. The 26 complete records have 3,348 starts, 969 kills and 759,000 client operations, with no wrong result, no stale or lost value, and no restart except after the kill of all nodes.

| Scenario | Nodes, seed | Failed |
|---|---|---|
| `tools/promises`; the last with 100,000 map entries | 6, 456873; 16, 507400; 40, 118225 | None; 86.0%, 90.1% and 94.7% |
| A join and two kills around a pause; around a partition | 6, 882704; 16, 994151 | None |
| `--replicas 2`; three racks; tasks of 200 kB | 8, 127201; 12, 538876; 8, 332623 | None |
| Every task blocks | 8, 51293 | **3 joins**, up to 2.31 s |
| Snapshots and large inputs | 8, 106490 | 3 joins, up to 2.83 s, which began 0.5 s before a round's last task |
| Those inputs, and 16 restarts | 6, 39 | Restarting nodes took up to 5.7 s, of which 5 s are the documented wait. |
| Stalling coordinator | 8, 662975 | 1 of 21 evictions took 7.2 s, and clients waited for 7.9 s. The coordinator was evicted 3 times, with 10 ms between its stops. |
| Relocation; large crash; five bursts | 8, 999622; 6, 141306; 16, 229513 | None |
| New: four loops of `lifeline snapshot`, while the coordinator is paused or killed | 6, 733359 | None; clients waited for at most 2.4 s. |
| The same, and then all nodes are killed; the second with random delays in `rename` and `remove` | 6, 737331; 6, 261965 | Restarting nodes took up to 5.8 s. |
| New: three joins 40 ms after a node and its backup neighbor are paused, with and without blocking tasks | 8, 245673; 8, 797092 | **2 joins**, 2.07 s; none |
| The same, where that node is the objects' home; two records with blocking tasks and two without | 8: 551545, 955773; 314110, 397060 | **6, 2; 1, 2 joins**, up to 2.30 s |
| Sequential set-up code for 40,000 objects, with leaves; without | 8, 762978; 8, 105200 | The first 8 nodes waited for set-up. With leaves, the round's end was recorded after 18.5 s. |

Two earlier attempts at the last row have no result, through my errors: the recorder's timeout was shorter than the set-up (844903), and the program ignored the reference that `create` returned (415999).

**No confirmed snapshot was lost.** After 1,010 confirmations, each of 55 restarts used the last confirmed snapshot or a newer one, and a client's counter kept its value. As a control, 7977629 with the same
delays (833351) used an older one in 4 of 20 restarts, and a marker blocked the next. The fourth check's reproduction now keeps its snapshot.

**Two silent nodes can still delay a join until their eviction.** All 16 joins in bold were busy within 0.11 s of an eviction; 11 are among the 339 joiners of the four directed records. The checker reports only 10, because it ignores
the last 5 s of a search. I first blamed blocked workers, but it also happens without them. The probable cause is the bound of two task shards per member, with no spare shard that avoids both nodes: the one manifest that I decoded was at
that bound, and the directed records have no late join in their first 44 s. That was not traced.

**The round that ended after 20 s is no fault of termination.** The checker takes a round's end from the clock in `set_up_next_round`, and so from its last execution. In record 762978, which logs each execution, the first began 0.13 s after the last task.
Two of the next seven leaves took the node that ran it, and it began again within 0.06 s each time; the other five did not restart it. Without leaves it ran once. In the old record 966436, the timestamp is 7 ms after a leave.
The late joins are the first eight nodes, for which no task existed during 147 s of set-up; they were busy 0.2 s after it. A leave does discard the progress of set-up code, so such code ends only once one node stays for its whole duration.

## The sixth check

A further model that wrote none of the code ran every scenario of the fifth check on 7d39b69 with fresh seeds, and repeated no run. Seven jobs at a time shared 10 CPUs, which were 66% to 99% busy, and saturated
for about four minutes while the 40 nodes ran. The 26 records have 3,543 starts, 1,077 kills and 862,000 client operations, with no wrong result, no stale or lost value, and no restart except after the kill of all nodes.
Joins in the last 5 s of a search are counted too. Only the records of `tools/promises` measure efficiency and memory.

| Scenario | Nodes, seed | Failed |
|---|---|---|
| `tools/promises`; the last with 100,000 map entries | 6, 715104; 16, 933918; 40, 31755 | Efficiency 84.0%, with some node silent for 54% of the time; none, 91.0%; none, 92.8%. Two joiners that were silenced themselves took up to 6.4 s. |
| A join and two kills around a pause; around a partition | 6, 373996; 16, 574663 | None |
| `--replicas 2`; three racks; tasks of 200 kB | 8, 5227; 12, 523593; 8, 74852 | None |
| Every task blocks; snapshots and large inputs | 8, 605228; 8, 239233 | None |
| Stalling coordinator | 8, 613465 | It was evicted once, with 10 ms between its stops. The 22 other evictions took at most 3.8 s. |
| Relocation; large crash; five bursts | 8, 518838; 6, 452928; 16, 618776 | None |
| Four loops of `lifeline snapshot` | 6, 154882 | None |
| The same with 34 restarts; with 27 and a slow disk; large inputs and 16 restarts | 6: 562464; 897170; 785345 | Restarting nodes took up to 5.8 s, of which 5 s are the documented wait. No confirmed snapshot was lost. |
| Three joins after a node and its backup neighbor are paused, with and without blocking tasks | 8, 199676; 8, 489689 | **6 of 90 joins**, up to 2.31 s; none of 99 |
| The same, where that node is the objects' home; two records with blocking tasks and two without | 8: 27095, 462868; 313953, 764809 | **3 of 93 joins**, up to 2.21 s, and none of 93; none of 171 |
| Sequential set-up code for 40,000 objects, with leaves; without | 8, 763069; 8, 854446 | The first 8 nodes waited for set-up. With leaves, the round's end was recorded after 41 s: the set-up code began 0.10 s after the last task, and restarted eight times. |

**fbf1489 removed the late joins without blocking tasks.** Its author made six more records of the paused home at that commit (12997, 39936, 201093, 494534, 690341, 764476), all without blocking tasks. They pass,
and their 534 joiners were busy within 1.78 s. With mine, that is none of 705, against 3 of 171 before.

**With blocking tasks, 9 of 276 joiners still exceeded 2 s**, against 10 of 240 before. The seven whose timelines I read were busy within 0.05 s of the eviction. All nine started in the last 12 s of a search, so the
remaining tasks may have been on blocked threads or on the paused nodes. But about 28,000 tasks were uncommitted at the earliest of them, and one joiner waited while two others got work. The cause was not traced.

### Review of three commits

All figures here are simulated.

- **56bcff2:** no finding.
- **fbf1489:** 400 seeds silenced the only survivor of a shrink during joins, and 293 of them then crashed two nodes. All finished, and no shard had fewer than three replicas before an eviction or the crash.
  The largest view count was 31: after an isolation, two coordinators made 21 views in 9 ms, in which they added and removed the same learner. That shard kept its primary, so I attribute this to the older replacement of backups.
- **7d39b69 can make a join fail after a drop in bandwidth.** With a problem of 8 MB and a drop to 500 kB/s after the first piece of 1 MiB, the joiner exits at the join timeout of 60 s; before, it joined after 39 s.
  At 350 kB/s it also exits, and took 56 s before. Both versions take 13 s at 1 MB/s, and fail at 250 kB/s. By the code, each timeout of 2 s queues a duplicate piece that takes longer than 2 s.

## Checks of 313cfbe

Another model that wrote none of the code ran the two scenarios with large inputs once each. Snapshots and joins (8, 847631) passed, with all workers busy within 1.33 s. With 15 restarts (6, 978070), the result
was right, and restarting nodes took up to 5.7 s, of which 5 s are the documented wait.

**A stale duplicate can set the piece timeout to 8 s** (simulated, three seeds). The source is paused for 2.5 s, and the joiner continues from another member until it is isolated for 2.1 s. The interval before the
source's late reply then includes the outage. The join takes 10.5 s, against 4.0 s before. The drop to 350 kB/s is fixed with five members too: 32 s, against no join.

### Late joins with blocking tasks

A temporary patch logged each node's chunks and threads every 100 ms, in 30 searches of 50,000 tasks and six of 450,000, with two nodes paused repeatedly. The machine's load average was above 100.
The patch threw on the chunk of set-up code, which ended 34 processes and left two records without a result, so these records check no promise. Of 1,008 joiners that started at least 2 s before the
last task, 13 were late, in five pauses (199774, 56791, 67276, 771203, 514383). All started in the last 4 s; eight took up to 2.31 s, and five never had all workers busy.

- **Shown:** each late joiner's shard was serving after 0.6 to 1.3 s. From 0.4 to 1.8 s after their start, 567 of 568 samples of answering nodes had no available chunk.
- **Shown:** in four pauses (12 joiners), every chunk of an answering node was at 1.7 s the bag of a blocked thread. These bags held 44 to 243 tasks, the running ones included, whose subtrees had at most 1,702.
  In the fifth, no answering node had any chunk at 1.7 s, while the paused nodes had 246 in their last samples.
- **Inferred:** the joins of the sixth check had the same cause, a lack of transferable tasks. Those that started 7.3 and 11.5 s before the last task were not reproduced. Their uncommitted tasks may have been
  the subtrees of a few tasks on paused nodes or blocked threads.

## Three more soaks

Each ran on 10 nodes and four CPUs, beside builds. All passed promises 1 to 4 and the resources.

| Commit, seed | Minutes | Starts | Efficiency | Joiners above 2 s that were not silenced |
|---|---|---|---|---|
| 7977629, 41 | 65 | 1,304 | 90.2% | One, 2.09 s |
| ac45695, 42 | 67 | 1,394 | 89.2% | One, 2.15 s |
| fbf1489, 43 | 65 | 1,293 | 89.4% | None |

Both late joiners got work right after the eviction of the oldest voter, while their fellow joiners had it a second earlier. That fits the silent primary of the
spare shards (silent-joins.md), which fbf1489 fixes. At one case per soak, the third does not show that by itself.

520,000 fresh simulator seeds, in 31 minutes, pass on 313cfbe.

## The check of 0.2.0

Made by a model that wrote none of the code, on eb9a767 (A), 90409e0 (B) and f29c8e5 (C). The host's 32 cores were shared with builds and tests throughout, so **no timing
here is from an idle machine**. A failed record was repeated only after a fix.

### Findings

| | Fault | Reproduction | Cause | State at C |
|---|---|---|---|---|
| 1 | SIGINT to a straggler in its backoff did nothing. | Throttle a node until `rejoin_delayed`, and interrupt it. | The request waited for a node id. | Fixed; the job suspends in 0.1 s. |
| 2 | A job cannot resume on the nodes that ran it. | 3 nodes with a limit of 265 MB and a peak of 234 MB; Ctrl-C. The same nodes then wait for 879 MB. | A restore needs all replicas within three quarters of the limits, and a run does not. | Open; fixed later (parallel-restore.md) |
| 3 | If all nodes leave during long tasks, the final snapshot starts 5 s late, and clients are answered until then. | 3 nodes, tasks of 8 s, a snapshot of 4.7 s, one client. The snapshot is missed, and a marker blocks the resume. With tasks of 1 ms it is saved, and the last reply comes 13 ms after the notice. | Since 2949628, `are_all_leaving` requires `has_stopped`. | Fixed (final-snapshot.md) |
| 4 | If all nodes leave, the final snapshot does not get the whole notice. | Storage on which an evenly spread snapshot takes 3 s; SIGTERM to all within 0.25 s. Of 3 nodes, two exited within 80 ms and the last wrote for 8.7 to 9.0 s, in 4 of 4 runs. With 4, 8 and 16 nodes, another snapshot came first in 12 of 12 runs, and the final one was missed in 6. | Two of three is below the threshold of R21. The view that crosses it starts a snapshot that is not final. | Fixed (final-snapshot.md) |
| 5 | **A job that 0.1.0 suspended can finish with a wrong optimum.** | Seed 8315 returned 19398 for 9431. Minimal: three tasks that propose, run for 1 s and keep the witness in the result; Ctrl-C after 1.6 s. A resume by 0.1.0 is wrong too, and a suspension by B is right. | The records of a version 1 snapshot count as committed, so a repeated task is pruned by its own proposal. | Fixed (type-ids.md) |
| 6 | A node became a straggler after a partition of two nodes, on an unlimited link. | Seeds 83911 and 86244 below. Eight directed outages did not show it. | By the code, the answers of the other victim counted as a working link. | Changed; none in 14 such partitions. |
| 7 | A paused node was not evicted in 6 s, and clients waited for up to 9.0 s. | Seeds 85133 and 83911 below. | **Not traced.** | Open |

In both cases of 7, nearly all nodes logged stalls of up to 2.6 s, from about 2.5 s after the pause until after its end. In the first, the recorder and the clients stalled too, and the load average
rose from 62 to 125. The recorder starts all nodes in one session, so they share one autogroup's CPU weight, and starvation by other work is the likely cause. That both began during a pause is unexplained.
I suspected spinning spare threads, but over 15 directed pauses showed at most two runnable threads among 200, and no rise in CPU time.

### Records of `tools/promises`

Results and client histories were right in every record that finished.

| Commit, seed | Nodes | Load average | Efficiency | Slowest joiner | Failed |
|---|---|---|---|---|---|
| A, 81201 | 8 | About 90 | **84.5%** | 5.55 s, itself silenced | Efficiency; some node was silent for 55% of the time. |
| B, 83911 | 16 | 69 to 76 | | | The recorder timed out, by finding 6. |
| B, 84022 | 8, with 100,000 map entries | 61 to 64 | 88.3% | 1.31 s | None |
| B, 85133 | 40 | 62 to 125 | 92.9% | 0.28 s | Finding 7 |
| B, 86244 | 12 | 69 to 101 | | | The recorder timed out, by finding 6. |
| C, 83911 | 16 | 59 to 67 | 88.5% | 0.25 s | Finding 7 |
| C, 86244 | 12 | 36 to 59 | 90.2% | 1.78 s | None |
| A, 8161: the home of 20,000 objects departs 29 times under 3 million increments | 7 | About 60 | 97.8% | 0.21 s | None; every increment returned a distinct value. |
| C, 8471: 200 joiners at once | 216 | 36 to 151 | | **2.61 s** | Over 40 joiners exceeded 2 s, a healthy node was evicted, and a client waited for 14 s. |

The burst needs a repetition on an idle machine: its network threads alone used 171 CPU seconds in 28 s. No node sent over 0.6% of its transfers, and no lifeline named a departed node.

The checker has two weaknesses. It takes the event `finished` for done, which precedes the write of `result.json`. And task time includes the overrun of a sleep up to 50 ms, so load raises the efficiency.

### Records of a second program

It has rounds, a constant, a table, claims, accumulators, a bound with its witness in the result, a map and a solution file. A separate NumPy program recomputed every round and every line, and rejected a changed
sum and a repeated line. The 113 records have 8,261 starts, 1,789 kills, 4,701 notices, 657 runs and 237,000 client operations. All were exact but 8315. After `lifeline restart`, a history was checked only for stale values.
Seeds below 8300 ran on A, and the others on B. Six more were stopped early to free the CPUs.

| Scenario | Seeds |
|---|---|
| 300 MB of state on storage of 10 MB/s under churn; 160 MB with kills, reclaims and interrupts of all nodes | 8102, 8302; 8103, 8303 |
| 2 MB/s and a full disk; memory limits of 100 to 400 MB; damaged snapshots and superseded runs | 8153, 8154; 8151, 8152; 8136 |
| All nodes killed and resumed on 1 to 8, also with a kill during the restore; the same with clients | 8104, 8304; 8106, 8306 |
| Reclaims of all nodes and Ctrl-C, with clients; 9 million solution lines | 8105, 8305; 8107, 8307 |
| Rounds of 8 MB and maps of 400,000 entries; with restarts; 2 million entries; 600 rounds; tasks of 480 kB | 8108, 8308; 8123, 8309; 8273; 8109, 8310; 8272 |
| Shrinks from up to 40 nodes; stragglers; racks and nodes without workers; long tasks | 8121, 8311; 8122, 8312; 8271; 8351 to 8353 |
| Overlapping faults with no wait for recovery; with one or two replicas; with long tasks | 8131 to 8134, 8316; 8155, 8135, 8301; 8361 to 8364 |
| Restarts of `lifeline-promise-search`, checked by its closed form | 8171 to 8173 |
| A fault between the last task and `result.json` | 8200 to 8259 |
| Suspended by 0.1.0 | 8110, 8124, 8313, 8314, **8315** |

Nine jobs of the released solvers and examples were also killed or suspended, and resumed by A (8141). Each had the sequential answer, and `queens_solutions` its 365,596 lines.

Not tested: a crash that takes billions of descendants, gigabytes of state, slow links, nodes with `--seed`, and several machines.

## A rejecting firewall taken for an exit

On 18a556a, `test_rejecting_firewall_is_no_crash[True]` failed once, at a load average of 13; it had passed in the earlier runs of the suite. One of five
nodes answered with TCP resets for 1 s. It was evicted with the cause "its process has exited", although it was alive, and joined again 10 ms later.
refused-connections.md has the cause and the fix.

## The check of speculative steals, keys and pools (2027-01-08)

Made by a model that wrote none of the code, on 3c7f072 (A), f3d8202 (B), 4f25617 (C), 3a029c0 (D), a0467cc (E) and ce76bf4 (F), which has the final protocol. The host's 32 cores were shared with builds and
tests, at load averages of 30 to 170, so **no timing here is from an idle machine**. Most builds had a temporary patch that logged the names of `trace_branch`, to show which paths the faults reached.

### Findings

| | Fault | Reproduction | Cause | State at F |
|---|---|---|---|---|
| 1 | **Promise 1: solutions were lost**, in up to 16 of 100 rounds, also without a restart. | On A, seeds 9071 to 9074 and 9076. Each task proposes to a record of its own and prunes with a tolerance; nodes join, pause and crash. | A thief's provisional bound pruned the repeated tasks of a crashed victim (speculative-steals.md). The simulator had found it shortly before. | Fixed by f2d3ece. All five seeds pass on B, four were repeated on D, and 9071 on E and F. |
| 2 | Promise 5: 82.6% efficiency on 24 nodes. | B, seed 9102 below. | Probably the checkpoints that waited for the key partitions of a silent node. | Gone since ac9dd56: 87.4% on C, and 91.9% on D and E. |
| 3 | Promise 4: a node that was paused for 4.9 s was not evicted. Clients waited for up to 5.8 s, and four leaves took 8 s. | C, seed 9102. It did not occur with that seed on B, D or E. | **Inferred:** CPU starvation. Views took up to 0.9 s each, from 6 s before the pause. A concurrent job of f29c8e5 slowed a hundredfold in the same 15 s, but it had the same seed. The job needs 3 cores, and its nodes share one autogroup. | Not traced, like finding 7 above |
| 4 | Promise 5: 84.5% on 8 nodes, with some node silent for 56% of the time. | D, seed 9103. | The silent nodes' own time; the others had 92.7%. | Open, and within the limit that guarantees.md states |
| 5 | The resource check: a node's memory grew by 4.3 MiB in 50 s, against a limit of 4. | E, seed 9104. | **Not traced.** The workload now stores keys. In a record of 174 s, the two long-lived nodes ended at the same size, 20.5 and 20.7 MiB, and were flat in the last quarter. | Open; needs a soak |

The first 43 records, all on A, missed finding 1, although they had bounds with the witness in the result, and hundreds of rollbacks of thieves. They pruned without a tolerance and had 32 records, so a tie survived and few
tasks proposed. `promise_search.cpp` has one such task in thousands. With one in every task, each run of a minute failed.

### Records of `tools/promises`

Promises 1 to 3 held in all of them, and promise 4 except in finding 3. No joiner needed more than 1.9 s.

| Commit, seed | Nodes | Silent | Efficiency | Client operations | Failed |
|---|---|---|---|---|---|
| B, 9101 | 8 | 21% | 89.1% | 19,301 | None |
| B, 9102 | 24 | 50% | **82.6%** | 21,340 | Finding 2 |
| C, 9102 | 24 | 44% | 87.4% | 18,180 | Finding 3 |
| D, 9102 | 24 | 52% | 91.9% | 20,420 | None |
| D, 9103 | 8 | 56% | **84.5%** | 22,350 | Finding 4 |
| D, 9101 | 8 | 23% | 92.7% | 17,658 | None |
| E, 9102 | 24 | 53% | 91.9% | 22,484 | None |
| E, 9104 | 8 | 38% | 88.4% | 22,820 | Finding 5 |
| E, 9105 | 8, one worker each | 51% | 92.7% | 77,732 | None |

### Records of further programs

Python programs recomputed each round and each solution line. Those of the first three rows also rejected the result of a changed problem, except that of the knapsack, whose optimum stayed the same.

| Program | What it combines |
|---|---|
| A graph | Skewed trees, `spawn_unique` and `spawn_if_better` with short and long keys, `Cache`, bounds, claims, accumulators, `emit`, a `DenseHistogram` of up to 4 million bins, a large `TopK`, and tables that set-up code destroys. Tasks read the clients' counters, and each read is checked against the acknowledged increments. |
| A closure | Up to 16 million keys of 8 bytes in a round |
| Move spaces | An enumeration with and without `get_key`, and a knapsack with `get_cost` |
| One record for each task | Also priorities, blocking updates, keyed tasks of 80 MB, keys of 24 MB, and 1.5 million spawns from one task |
| The second program of the previous check | Large rounds and results, faults just before `result.json`, and jobs that 0.1.0 suspended |

The faults were those of the previous check, plus partitions, links of 200 Mbit/s, crashes during a doubling of the node count, and crashes, leaves and suspensions while another node was paused. Jobs had up to 90 nodes.

| Commit | Records | Wrong | Starts | Kills | Notices | Pauses | Partitions | Runs | Client operations |
|---|---|---|---|---|---|---|---|---|---|
| A | 52 | **5** | 5,324 | 1,808 | 2,172 | 427 | 49 | 349 | 90,227 |
| B | 17 | 0 | 1,967 | 637 | 949 | 236 | 32 | 109 | 17,453 |
| D | 32 | 0 | 3,218 | 1,207 | 1,140 | 425 | 64 | 235 | 50,237 |
| E | 15 | 0 | 1,230 | 303 | 585 | 138 | 10 | 64 | 34,438 |
| F | 9 | 0 | 860 | 226 | 441 | 94 | 13 | 47 | 21,192 |

At least 1,541 processes asked for a rollback (R39), 1,201 split a shard, 101 copied an outbox for a child (R49), and 420 adopted kept key records (R42). One driver reported exit code 75 as a fault (B, 9084): it
started the replacements after a shortened leave timeout, so the suspension was right, as was the result. The longest time from the last task to `result.json` was 3.3 s, except for 9.0 s after four of six nodes were killed.

When all nodes left on slow storage, the final snapshot was saved in 11 of 11 runs on A, D and E, with 3 to 16 nodes. Clients were answered for at most 0.11 s after the notice. Nine jobs of the released solvers and examples
that 0.1.0 had suspended or lost were resumed by A, and seven by D, each with the sequential answer.

Not tested: gigabytes of state or results, a burst of 200 joiners, `Decision`, keyed spawns from a `Bag`, nodes with `--seed`, several machines, and a soak.

## The soak with kills of all nodes

115 minutes on 06fed22, beside builds and tests that kept the load average near 100. A first start was abandoned after nine minutes: the search's own keys grew with its task count, by 6 MB of
snapshots each minute, so no leak could have shown. The search now has at most 32,768 such keys. The recorder killed all nodes every 25 minutes, which is also the longest life of a process.

Promises 1 to 4 passed, and promise 5 with `--excuse-silence`: 168 million tasks, 2,314 starts, 608 kills, 2,338,058 client operations with a longest wait of 3.7 s, and 89.4% efficiency.
The job directory peaked at 17.5 MiB and 117 files. The check of memory **failed**: one process grew by 5.1 MiB against a limit of 4, and the peak was 34 MiB. The cause is not traced.
These are the sample counts of the long-lived processes, and their minima in MiB by eighths of their lives:

```text
1487 [18.8, 24.3, 24.9, 26.0, 26.2, 27.3, 27.7, 28.5]
1493 [3.2, 26.1, 27.3, 27.7, 27.8, 27.4, 28.9, 19.0]
1485 [14.0, 26.8, 27.1, 29.3, 28.1, 28.2, 30.4, 29.6]
1485 [13.8, 26.5, 26.3, 27.4, 28.8, 28.5, 28.5, 28.8]
1486 [14.5, 26.5, 27.9, 27.8, 29.3, 28.8, 29.4, 29.2]
1486 [0.4, 27.0, 26.7, 27.9, 28.2, 28.6, 29.3, 29.6]
1488 [18.4, 27.0, 26.8, 27.8, 27.8, 27.6, 28.1, 28.0]
1488 [17.9, 24.4, 25.7, 28.0, 27.3, 27.8, 28.8, 29.2]
```
