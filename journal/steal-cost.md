# What a remote steal costs

The machine is a 32-vCPU KVM guest (AMD EPYC, family 26). Runs were confined to 16 vCPUs and alternated, while other jobs
oversubscribed the other 16, so differences below 4% are noise. A cell is whole-process ms: the median of 3 to 9 runs.

## Where the time goes

A trace of T3L as 16 × 1 with the scalar hash, before these changes, had 4,111 transfers and 48,700 messages.

| Step of a steal, µs, after the changes | Median | Mean |
|---|---|---|
| Request travels | 102 | 183 |
| The victim's worker splits its bag | 121 | 319 |
| Commit at two backups | 310 | 460 |
| Transfer travels | 107 | 159 |
| Request to transfer | 778 | 1,164 |

Network threads took 17% of the CPU time, 80 µs per message for both ends: 47% in the kernel, 19% in this project's code,
17% in OpenSSL and 14% in the C library. No function of the project exceeded 1% of that.

## The limit

T3L's critical path is 17,844 hashes: 2 ms with the scalar hash. The latency of steals binds instead, because the
number of pending tasks is a random walk, and half of all steals yield less than 1.3 ms of work. A discrete-event
model ran the real tree and splits on 16 virtual nodes, with 120 ns or 9 ns per task and no start-up. A steal is one
message if it needs no commit, and otherwise three, after its request.

| One-way latency; CPU time per message and end | Policy | 120 ns | 9 ns |
|---|---|---|---|
| | No loss | 835 | 63 |
| 20 µs; 5 µs | Random victims, no commit (like MPI) | 858 | 74 |
| 50 µs; 0 | Random victims, commit | 895 | 104 |
| 150 µs; 0 | The same | 957 | 138 |
| 150 µs; 35 µs | Random victims, no commit | 931 | 114 |
| | Two random attempts, then all lifelines; 11 messages per steal | 1,189 | 230 |
| | The same with 7 messages | 1,075 | 196 |
| | Ten attempts, then all lifelines | 1,049 | 172 |
| | Random victims only | **1,021** | **155** |
| | Also, victims refuse below the size of recent shares | 1,039 | 167 |
| | Thieves ask early, below a fifth of that size | 1,024 | 162 |
| | Victims chosen by sizes that messages carry | 1,055 | 159 |
| | An oracle names the largest bag | 979 | 156 |

So with this host's latency and a commit before each transfer, no policy gets below about 1,000 ms and 155 ms, plus 30 ms
of start and exit. Half of MPI's loss would need a one-way latency near 20 µs, which only polling reaches. Workers that
poll the sockets would break invariant 7, and a transfer ahead of its commit would break invariant 3. Neither was built.

## Changes on one host

| T3L, 16 × 1; each column is one series | Scalar | Scalar | Scalar | Vector | Vector | Context switches, scalar |
|---|---|---|---|---|---|---|
| Before | 1,345 | 1,218 | 1,314 | 256 | 231 | 37,700 to 41,200 |
| + deliveries wait 31 ms for a batch, not 1 ms | 1,277 | 1,217 | | 256 | 224 | 31,000 |
| + further random attempts while they succeed | 1,240 | 1,260 | | 237 | 249 | 29,400 to 30,800 |
| + the set of extra victims fills within 32 draws | | 1,230 | 1,242 | | 223 | 28,700 to 29,400 |

A last series, with all changes, gave 1,248 against 1,264 before, 1,159 with `--replicas 1`, 1,029 for MPI and 855 for
OpenMP. With the vector kernel these were 213, 253, 195, 109 and 79; a third of that gain is a faster start-up.
Messages fell from 48,700 to 31,100, but the time by only 1% to 6%, since the
latency is the same. T3XXL as 16 × 1 went from 1,889 to 1,829, against 1,784 with `--replicas 1`; as 4 × 4 from 1,675 to
1,669, against 1,609. 200 short rounds as 4 × 4 went from 613 to 450.

Tried without a gain beyond the noise: workers at nice 10 (1,216 against 1,240) or under `SCHED_IDLE` (1,337); `--pin`
(1,290 against 1,217); idle workers that spin for 0 or 3 ms; an idle node's network thread that polls for 2 ms (1,314); a
chunk split off in advance for the next thief (1,245 against 1,260, with twice the publications); no split below 64 or
150 frames (1,264 and 1,247 against 1,242); larger shares of spilled chunks (1,250).

**A bug on the way.** With acknowledgements deferred to the next checkpoint, a snapshot waited up to 1.6 s for their
commit, and a scenario lost its snapshot. Snapshots, solution writes and new learners now release deferred entries.

T3L as 1 × 16 has not regressed against tag `baseline`: 262 against 270 with AVX2, and 112 against 117 with AVX-512, where
OpenMP takes 80. Of those 32 ms, 15 precede the first task (launcher 4, node process 6, OpenSSL 4), and 6 follow the last.
Setting up OpenSSL on another thread gained 1 ms, and was not kept. In a profile, splitting, encoding and their
allocations took about 3% of the CPU time, and sleeping and waking 8%, since the loaded host had turned spinning off.

Jobs shorter than 50 ms exited up to 40 ms late. A node whose peer had exited learned that only from its next dial, which
waited for the redial interval. An agreed close now permits a dial at once: T1 takes 47 instead of 84 as 4 × 4, and 93
instead of 111 as 16 × 1.

## Changes on slow networks (simulated)

`lifeline-simulator study --workers 4 --cores 1 --delay-us 700 --message-cpu-us 700 --nodes 200 --tasks 30000000`. A steal
outlasted the thief's fixed timeout of 10 ms. The thief then registered on all lifelines, each of which sent it a share
and ran short sooner. Each cell is the efficiency of one run; seeds differ by about 0.5 points, and more at a share of 0.25.

| `--network-cpu-share` | 1 | 0.5 | 0.25 | Messages at 1 |
|---|---|---|---|---|
| Before | 90.5% | 81% | 72% | 497,000 |
| + deferred deliveries, further attempts, relays | 92.0% | | 72.1% | 350,000 |
| + the timeout follows the measured latency | 94.1% | 92.8% | 88.3% | 207,000 |
| + acknowledgements wait for the next checkpoint | 93.9% | 92.8% | 87.3% | 207,000 |
| + a victim collects chunks from all its workers, for a quarter of the latency | 94.2% | 92.5% | 90.5% | 197,000 |
| + one lifeline at a time | 94.3% | 93.4% | 90.6% | 196,000 |
| The same with cancellation of registrations (not kept) | 94.3% | 92.7% | 89.8% | 192,000 |
| As committed | 93.4% to 94.2% (four seeds) | 92.4% | 90.6% | 215,000 |

Without the further attempts, the fifth row had 94.0%, 91.8% and 86.5%. Messages still take 3.4% of the cores, of which
heartbeats are 30%.

## Long tasks

Seventeen tasks of 1 s took 3.03 s on several nodes. The root's node had tasks to spare, but the idle node's lifelines
were busy and had none. Continued random requests were rejected on paper: at the end of a job, every node would open
connections. Instead a busy node that leaves a lifeline request unanswered for 15 ms registers on its own lifelines, with
a hop count that ends stale demand. The job takes 2.04 s as 16 × 1 and 2.08 s as 4 × 4, and 161 tasks take 11.08 s and 11.04 s.

## Search order between nodes

A node sends the priority of its latest running chunk to a random peer, which transfers every second available chunk
that is earlier. Tasks relative to `sequential`, as 4 × 4: the median and the maximum of 7 or 9 runs.

| Interval: minimum; share of the phase's age | brock400_1 | brock400_2 | brock400_3 | brock400_4 |
|---|---|---|---|---|
| No requests | 1.05, 1.40 | 0.91, 1.39 | 0.61, 0.72 | 1.05 to 1.12, 1.27 to 1.44 |
| 10 ms; 1/16 | | | | 0.99, 1.28 |
| Up to 10 ms; 1/32 | 1.04, 1.09 | 1.05, 1.20 | | 1.02, 1.26 |
| 5 ms; 1/32 | | | | 0.97, 1.11 |
| **2 ms; 1/64** | | | 0.86, 1.03 | 1.02 to 1.03, 1.06 to 1.08 |

The order removes lucky runs too: brock400_3 takes 853 ms instead of 713. The interval grows with the logarithm of the node
count, to 10 ms and 1/13 at 1,000 nodes; that factor is an estimate of the packets' cost, and was not measured.
