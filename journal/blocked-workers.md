# Tasks that block on shared objects

A task that waited for a shared object idled its core. That showed in two places. Reference traffic reached 76% to 80% on machines
with a 2 ms round trip, since a read blocked for 4.5 ms after 27.6 ms of work. And the promise check reached about 70% at its default
fault rate, since nearly every worker met a claim that waited 2.2 s for an eviction.

All figures come from a 32-vCPU KVM guest, on 8 vCPUs that nothing else used while builds ran on others. Its kernel has no `netem`. So the
delay came from a relay on a TUN device in a private network namespace, which returned each packet after a fixed time. A delay of 1 ms
each way gave waits of 2.2 ms per read, and 2 ms gave 4.4 ms, like the machines. The tables use 2 ms. Real machines are in the last section.

## Design

| Question | Options | Choice |
|---|---|---|
| Concurrency | Fibers; more workers than cores; run permits | Permits. Fibers would share `thread_local` scratch between tasks. Two workers per core had given 87%, and absorb only one blocked task. |
| Tasks for the spare thread | Publish for the blocked thread, as for a long task; track the untouched bottom of its stack; keep chunks available in advance | In advance. The first fails with deferred updates, large results and custom bags, because half of a task is mixed into them. The second costs in the per-task loop. Both were rejected on paper. |
| Shape of the reserve | Halves, as for a thief; everything but the next task | Halves, one per worker. In the other shape the oldest chunk holds nearly all work, and a thief would empty its victim. But a chain of ten blocked tasks would halve the available work ten times, so the second shape applies while some wait has lasted for 20 ms. |
| When the reserve starts | At the first sleep; at the first wait | The first wait. On loopback the spin serves almost every claim, so a stall would find no reserve. |
| After the reply | Run at once; queue for a permit | Queue. With tasks that read and then compute, up to 16 threads per worker would run. A strict queue deadlocks if a task holds a lock across the operation, so a thread runs anyway once no permit has moved for 2 ms. |
| Who parks | Always the spare thread; the first to finish a task | The first. Threads are interchangeable, and the idle ones are reused last in, first out, so a thread normally resumes the chunk that it released. |
| Long tasks | | 16 started tasks of 10 s would add 160 s to the end of a job. The permit is released at once only up to 250 ms of interrupted work per worker. |
| Who starts threads | The blocking thread; the monitor | The monitor. A new thread inherits the nice value, and a failed start must leave no chunk assigned. |

Publications are unchanged: a parking thread publishes between two tasks, and a blocked one keeps its last publication. Idle time is now
accounted by permits, so the categories still add up to `--workers` times the elapsed time.

## Reference traffic

Efficiency in percent, static runs of 200,000 tasks, old and new alternately. Each node has as many vCPUs as workers.

| Nodes × workers | Old | New | Waiting for objects, old and new |
|---|---|---|---|
| 6 × 1 | 81.7, 81.5, 81.5 | 93.0, 93.5, 93.0 | 12.9, 0.5 |
| 2 × 3 | 82.7, 83.9, 84.6 | 95.2, 95.8, 96.5 | 13.5, 0.3 |
| 3 × 2, every task reads, 1 ms delay (one run) | 10.7 | 49.0 | 87.5, 25.3 |
| 3 × 2, tasks of 20 ms that all read (one run) | 76.7 | 94.2 | 18.0, 0.9 |

As 6 × 1, the network thread preempts tasks for 3.3% of the time, and the start and the end of a 10 s run take 2.7%.

Each part by itself, on 100,000 tasks:

| Part | Without | With |
|---|---|---|
| The reserve, 6 × 1 | 87.0, 88.8, 88.9 | 88.2, 90.8, 90.6 |
| Passing the CPU with the permit, 3 × 2 | 88.1, 87.6, 88.5 | 93.0, 93.1, 93.1 |
| The same, 2 × 3 | 89.0, 89.2, 89.4 | 94.6, 93.9, 93.3 |

The first version was busy for 96% of the time and 88% efficient. The likely cause: the kernel sees the waker's CPU as busy, and queues the
woken thread behind another worker. Now the waker restricts the thread to its own CPU, and the thread restores its mask once it runs.

## The promise check

`record_run.py` at its defaults. The efficiency is over all granted time, and in parentheses without the time of silent nodes.
The old runs are longer, so they meet more faults. The new ones also contain the change that gives joiners work during a silence.

| Seed | Old | New, before and after the memory changes below | Some node was silent, new |
|---|---|---|---|
| 1 | 71.9 (77.9) | 86.2 (95.1), 86.4 (95.6) | 49% |
| 2 | 67.4 (73.8) | 88.2 (96.2), 88.7 (96.8) | 52% |
| 3 | 65.6 (75.4) | **81.3** (91.6), **82.4** (92.9) | 64% |

Seed 3 misses 85%. Its silent nodes hold 11% of the granted time, which no scheduling recovers. Without the releases during a stall,
seed 2 gave 84.8 (93.5) in one run. No test isolates those releases, because their timer depends on measured costs.

The checker's `--excuse-silence` subtracted the time in stalled claims. Those now overlap, and it printed 149%. It no longer subtracts them.

## Memory

The first version failed the check for flat memory: a node grew by 4.7 and 5.0 MiB, against a limit of 4. glibc had created an arena for
each thread, and kept about 100 KiB of each. With at most 2 × workers + 8 arenas and a `malloc_trim` after threads have ended, the growth
is 1.1 to 1.6 MiB, and was 0.5 to 1.4 without spare threads. The signal stacks were moved off the heap afterwards, without a measurement.

| Resident MiB, `lifeline-promise-search`, a replica paused repeatedly | Start | First stall | After it | Ninth stall | After it |
|---|---|---|---|---|---|
| 3 workers, 45 spare threads | 12.5 | 15.1 | 14.1 | 15.9 | 14.8 |
| 32 workers, up to 320 spare threads | 16.1 | 32.8 | 25.1 | 43.8 | 34.4 |

The growth slows but was not shown to stop. A first limit, 24 MiB above the use before the first spare thread, let reference traffic reach
63 MiB with 32 workers, since each thread has a table of its own. The limit is now 48 MiB, or a quarter above that use.

## Costs elsewhere

| Measurement, loopback | Old | New |
|---|---|---|
| Every task reads, 4 × 1, µs per read and worker | 137, 135, 131, 125, 131, 131 | 125, 142, 133, 130, 136, 137 |
| The same, 2 × 4 | 152, 150, 163 | 130, 126, 135 |
| A client's median latency, µs | 239, 208, 227 | 239, 217, 226 |
| Operations from tasks on one home, million/s | 1.91, 1.69, 1.66 | 1.76, 1.56, 1.73 |
| UTS T3L, 2 × 4, ms | 163, 181, 167 | 175, 181, 172 |
| N-Queens 15, ns per task above recursion | 0.64, 0.91 | 0.93, 1.01 |

The ranges overlap, except for the gain as 2 × 4 and the two runs of N-Queens, whose samples spread by over 1 ns. The per-task loop is unchanged.

## Bugs of the first version

- A parking thread counted the time in which its successor preempted it as publishing: 7.5% instead of 0.3%.
- A thread with an extra permit ran the rest of its batch, so 7 threads ran on 2 workers. A surplus now ends every batch.
- The test of the thread limit once found 31 of 32 tasks blocked. The other thread ran the harness's final task, which the test now counts.

If permits are never released, `OneWorkerContinuesAndCountsAsOne` and `test_node_with_blocked_tasks_departs` time out.

## On real machines

Three runs of high churn with 12 initial nodes on four-core machines gave 88.4%, 88.6% and 88.2%. Before, 16 initial nodes gave 79.3% to 80.0%.
Waiting for objects is now 0.3% of the granted time, and preemption 10.2% to 10.5%. A node makes about 130 reads per second, so each costs about 3 ms of CPU
time: twelve packet ends at the tunnel's 250 µs. That is arithmetic, not a profile. Fewer packets would need reads that wait to be batched, or a
chain through the backups, and either lengthens every read on a fast network. The first was built later (read-batches.md). The one-core machines, at 76% to 79% before, were not measured again.
