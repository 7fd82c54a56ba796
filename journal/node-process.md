# The node process and the launcher

Problem: start-up and exit count fully against elastic efficiency and whole-process time, and the network thread must never
wait (invariant 7). All figures are from a shared machine with 32 vCPUs and a load average of 60 to 240, so they are upper
bounds and differences under 15% are noise.

## Where the start goes

Four nodes of two workers with a churn step every 50 ms, 54 processes, in ms from `fork`:

| Until | p50 | max |
|---|---|---|
| `started` (exec, arguments, program fingerprint, worker threads) | 5.1 | 7.1 |
| `listening` (directory, TLS context) | 8.7 | 17.9 |
| `joined` | 15.8 | 22.8 |
| `all_workers_busy` | 19.4 | 32.7 |
| Notice to exit, 48 leavers | 8.3 | 12.1 |

With 200 one-worker joiners at once, `all_workers_busy` had p50 471 ms and max 1,011 ms. They were listening after 39 ms
(p50), so the time is in admission, where four members served 400 handshakes while competing with all the workers for CPUs.
With 1,000 busy processes the load average reached 577: the answer was exact in one run, but the last join took 18 s and
6 nodes were evicted.

The program fingerprint hashes the 11 MB executable in about 1 ms. The GNU build id would be free, but not every link has one.

## Decisions

- **Reachability is probed before the join.** It doubles a joiner's handshakes. Beside the join it would cost no latency,
  but an unreachable node would be a member meanwhile, and its broken links can get a healthy node evicted.
- **One eventfd wakes the network thread**, for signals, workers and disk threads. It is async-signal-safe, coalesces, and
  outlives every session, so a thread stuck in a write holds no pointer into one. `signalfd` was rejected because a thread
  that a library starts before `main` has the signals unblocked, and would die of SIGTERM.
- **One poll for all ready sockets**, posted behind their handlers, not one for each socket. A coordinator then sees a burst
  of joins as one batch. Not measured against the alternative.
- **The launcher forks and executes.** A fork alone would save about 3 ms, but breaks programs that start threads before
  `main`. The problem reaches the nodes through the job directory, so an input file is parsed once and may be a pipe.
- **No logging library.** The event log and standard error need a bounded queue and a flush with a timeout. spdlog's
  asynchronous logger joins its thread without one, so a full pipe would block the exit.

## Short time slice for the network thread

When workers occupy every CPU, a woken network thread waits for the end of a worker's slice. Since Linux 6.12 a thread can
ask for a shorter slice, which makes it preempt without a larger share. Lowering the workers' priority would do that too, but
would give their CPU to other users' processes. Median ms of 7 alternating runs, pinned, in two sittings:

| | Default slice | 500 µs | 100 µs (chosen) |
|---|---|---|---|
| T3L, 8 × 1 | 474, 280 | 425, 266 | 424, 259 |
| T1L, 8 × 1 | 268, 175 | 270, 174 | 257, 154 |
| T3L, 2 × 4 | 291, 156 | 277, 163 | 300, 157 |

It gains 4% to 12% with one worker on each node, and nothing with four. That is within the noise of one sitting, but has the
same sign in all four comparisons.

## No sync in a temporary job directory

`strace` showed two `fsync` calls of 3 to 4 ms for `result.json`, and 3 ms for each deletion of a synced file. The launcher
prints that result and deletes it. Mean ms of an almost empty search as 1 × 16, three alternating sittings: 45, 23, 26 with
the syncs, and 34, 21, 20 without.

## Status of many nodes

The first version gave up after 1 s without any answer. At 600 nodes on the overloaded machine it reported 579 as unreachable.
The probable cause is that the client's handshakes advance together, so none completes early. The timeout now grows by 10 ms
for each missing answer. That run was not repeated; with 600 nodes of which one had a worker, `status` took 0.7 to 0.8 s
and all answered.

## A launcher that did not exit within 60 s

`test_launcher_applies_and_records_the_schedule` timed out once in CI, with an empty standard error and no logs.

The first guess was a hang. About 3,000 runs of the schedule found none: up to 250 at once on 12 CPUs, most with a
compressed schedule, some with random delays in `rename`, `link`, `mkdir`, `fsync` and `epoll_wait`. One run exceeded 60 s,
after a restart and with disk delays of up to 3 s. The second guess, a stalled disk, did not fit the CI output, in which
about 100 other tests passed during that minute.

What reproduces the same output is CPU starvation. The tasks of `--task-duration-us` consume CPU time, 60 s in all, so the test
fails if the job gets less than one CPU. The harness starts each process in a session of its own, and with autogroups Linux
divides CPU time among sessions. All nodes of a launcher thus had the weight of one node of another test. In a failed run,
each node had about 13 s of CPU time and 115 s in the run queue, and 48,503 of 63,914 tasks were committed.

Seconds that the test took on 12 CPUs beside the sanitizer suites, each with 4 pytest workers. Alone it takes 7.5 s. The
release build repeated the test, and its worst time is shown. The first row is from two sittings, the others from one.

| | Release | ASan | TSan |
|---|---|---|---|
| Before | 44, 41 | Timeout twice | Timeout twice |
| Process groups in place of sessions | 34 | 38 | 35 |
| The launcher's session weighted by its node count | 30 | 31 | 30 |
| One sanitizer suite at a time | 27 | | 27 |
| The last two together (chosen) | 17 | | 19 |

Process groups were rejected because they change the scheduling of every test, and because the kernel sends SIGHUP to an
orphaned group with a stopped member, which would hide a launcher that leaves its nodes behind. The test is unchanged.

**That starvation caused the CI failure is inferred.** CI has 32 CPUs, and the 15 to 25 busy sessions measured here would
leave the job more than one of them. It needs further load, such as the sanitizers' `ctest` or the test of 200 nodes, and that
was not measured. The report of a failed test now has the run-queue time of each process, which would settle the next case.

The search found three faults. None is known to have occurred in CI.

- With a later `join` in its schedule, the launcher waited silently for it after the job was suspended, or was finished by
  another node. This also gives the CI output, but needs a SIGINT or a node that the test does not have.
- A slow query for the coordinator made the following steps coincide, so a pause lasted less than 10 ms.
- A joiner exited with "its token differs" when another job had taken the port of its crashed contact.
