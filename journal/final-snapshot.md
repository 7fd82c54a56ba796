# The final snapshot when all nodes leave (R31, R32)

**Problem.** The independent check (promise-check.md, findings 3 and 4) lost acknowledged updates on slow storage in three ways.

| Way | Cause |
|---|---|
| With tasks of 8 s, the snapshot began 5 s late | "All are leaving" had come to mean "all have stopped their tasks". |
| With 4 to 16 nodes it was missed in 6 of 12 runs | The view that crossed the threshold of R21 started a snapshot that was not final, and the final one waited for it. A periodic one does the same. |
| Of 3 nodes, one wrote everything | Two had exited within 80 ms, before the third had its notice. |

## Running tasks

Starting at once loses the tasks that finish during the notice, and with them every task that outlasts the time between reclaims. So there are two snapshots. The first
starts with the last notice, and no operation follows it. The second starts when the tasks have stopped, and is optional: if it fails or is late, the first is
still final. The price is that a task that blocks on an object cannot finish then.

## A snapshot that is already running

| Option | Verdict |
|---|---|
| Make the snapshot of R21 final from its start | Pauses the staying nodes and the clients at every large shrink, and does nothing about a periodic snapshot. |
| Always replace it | Loses a nearly complete snapshot when a new one cannot fit. |
| **Replace it if twice its age, and the duration of the previous one, fit into the earliest notice** | Chosen. A process states its leave timeout when it joins. |

The replaced snapshot is never settled, so it causes no warning and no backoff.

## Early leavers

No rule that looks only at the view can help, since the first leavers are gone before the last notice. They must wait, and each second costs granted time at every
ordinary leave. The wait is therefore the time that a member needs for its share, T. If notices spread over S, the share T / S of the nodes remains at the last one, and
needs S for the whole job, whatever T is. T is measured from the views, and 10 MB/s is assumed for state that no snapshot has covered. Below 0.1 s nobody waits, and the
limit is 1 s. Copies to the staying nodes proceed meanwhile, so a leaver with gigabytes loses nothing, and an early kill is only a crash of a surplus replica.

**Wrong guess.** I took keeping the primaries for enough. In the simulator, whose state is all in task shards, the existing scenario of the late eighth notice then failed:
the leavers had drained their chunks and results into the last node's shard, which the replaced snapshot had not yet seen. A leaver now keeps the contents too, but for one
chunk, so that a joiner has work. The spreading of primaries also allowed two shards on one of four nodes, and now rounds up instead of adding one.

## Measured

One run each, on a host with a load average of 50. An evenly spread snapshot takes 3 s, and the notice is 10 s.

| Case | Before | After |
|---|---|---|
| 3 nodes, tasks of 8 s, a client | Missed; a marker blocked the resume | Saved after 3.8 s, the second after 8.4 s; last reply 0.11 s after the notice; the resume is exact |
| 3 nodes, notices within 0; 0.2 s | One node wrote for 8.7 to 9.0 s | 3.5; 3.7 s, in three equal files |
| 4 nodes within 0.2 s; 8 within 0; 8 within 0.2 s; 16 within 0.2 s | Missed in 6 of 12 | 4.1; 4.8; 5.1; 6.6 s, and every node wrote |

The files of 16 nodes differ by a factor of two, because object shards are placed by count and a node may have one more than the mean.
