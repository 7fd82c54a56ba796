# The worker pool

Workers must share tasks of 10 ns to 10 s with low latency, and a checkpoint must be able to commit their progress
at any moment. All figures come from a 32-vCPU KVM guest (AMD EPYC, family 26) on which other builds and tests ran,
with 5 to 70 runnable threads. Variants were alternated; a cell is the median, then the range.

## Structure

- `ChunkLedger` is the bookkeeping, without threads or clocks. One mutex guards it, and no user code runs under it.
- A publisher hands chunks directly to idle workers, through a mailbox on the worker's own cache line. Letting idle
  workers watch a shared counter was rejected on paper: each new chunk would send all of them to the mutex.
- There is one signal word for all workers, not one flag each, so a request is one store. A worker that sees demand
  claims a part of it with a compare-and-swap, so one idle worker does not make fifteen others split.
- Chunks always travel encoded, even inside the node, because the publication needs the encoding anyway.
- A worker reads the clock once per batch of about 200 µs, or 1 µs while there is demand.
- Idle workers spin for 200 µs only while `/proc/loadavg` counts no more runnable threads than cores. The affinity
  mask alone cannot tell, since 1,000 processes may each see all cores. `sched_yield` was rejected on paper: a
  worker that has just been handed a chunk would lose a whole time slice.

## Tuning

Each row changes one constant. Times are in ms, for the whole job.

| Variant | UTS T3L, 1 × 16 | `--deep`, 10^8 tasks, 1 × 16 | 100 `--deep` rounds of 10^5 tasks, 1 × 16 | T3L, 4 × 4 |
|---|---|---|---|---|
| Start: 8 KiB chunks, poll 1 µs, share interval 1 × cost | 163 (151–269) | 344 (313–433) | 301 (217–394) | 145 (144–154) |
| Share interval 0 | 172 (153–216) | 352 (332–406) | 344 (249–424) | |
| Share interval 4 × cost | 169 (139–191) | 359 (328–380) | 261 (186–303) | |
| Share interval 16 × cost | 197 (134–204) | 352 (320–417) | 238 (169–277) | |
| Poll 4 µs | 170 (128–183) | 349 (319–371) | | |
| No spinning | 174 (129–191) | 352 (325–464) | 324 (286–446) | 151 (139–163) |
| Chunks of 1 or 2 KiB | 179 (127–211) | 336 (305–367) | | 150 (140–174) |
| Chunks of 32 or 64 KiB | 178 (117–195) | 360 (321–395) | | 146 (121–168) |
| No initial isolation credit | 162 (117–201) | 360 (296–383) | | |
| Split off the bottom half, not every second task | | 353 (317–372) | 224 (196–328) | |
| Starvation timeout 10 µs, 300 µs | | | | 154, 148 |

Nearly everything is within the noise, so users have nothing to tune. The share interval is the exception: tiny
searches gain from a longer one, and at 16 × the waiting time on T3L rose from 5.0% to 8.8%. The default is 4 ×,
and at most 1 ms. The bottom-half split looked better on tiny rounds, with overlapping ranges, but on N-Queens 15 as
4 × 4 it raised waiting from 3.6% to 6.2% and publishing from 3.0% to 5.7%, so every second task stays. The gain of
spinning is unproven: the host was often oversubscribed, which turns it off.

On T3XXL as 1 × 16, workers wait for 0.2% of the time and publish for 0.9%.

## Asking for remote work

A node asks once one worker has been idle for twice the recent task duration (50 µs to 1 ms), so normally before
its last worker is idle. A node with one worker asks only when it is idle. A bag's size does not predict its work, so
no earlier trigger was built. As 16 × 1 on a loaded host, waiting took 1.4% to 2.5% with 276 µs tasks, and 11% on
the deep tree.

## Wide roots

One task that spawns 2 × 10^7 children keeps the other workers idle for about 1.5 s, and other nodes for 3 s, since
320 MB of chunks commit before the first transfer. Page faults dominate the profile. Growing the stack in steps of
4,096 slots, and spilling before splitting, each changed nothing measurable. They stay because they touch less memory.

## Time slices for ordered searches

Priorities acted only when a bag ran empty, so a worker kept a late subtree for the whole run: brock400_1 took up to
1.32 times the sequential task count as 1 × 16. With slices, a prototype took 0.99 to 1.01 times. A fixed slice of
2 ms cost up to 8% on 50 ns tasks, so the slice grows with the phase.

## The conservation test can fail

| Mutation | Failing cases of 36 |
|---|---|
| A loaded chunk's carried result is dropped | 17 |
| A worker keeps the tasks that the monitor released | 24 |
| A rolled-back result delta stays in the worker's compactor (a real bug of the first version, found by reading) | 6 |
| A combined delta is accepted after a collection | 6 |
