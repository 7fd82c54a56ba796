# A loaded link is judged by the job's own traffic

## Problem

A late echo started a [link test](stragglers.md) of 512 KiB to each of three peers, and asked three neighbors for theirs. That made further echoes late. In a closure on 64 nodes with limited links, echoes were 8.5 of
8.8 GB. Two exceptions had been added, for scarce CPU time (R171) and for rescue copies, and neither covered congestion.

## Options

| Option | Verdict |
|---|---|
| No link tests | A prototype had 30 evictions instead of 117 in that closure. But a joiner behind 100 Mbit/s once cut a job to 8.5%, and nothing would remove it. |
| Only passive figures, of the node and its neighbors | By reasoning: a slow node makes its neighbors idle, so they show no higher speed. It would look like the home of a hot object. |
| A third exception, for congestion | It would hide exactly the link that the test must find. |
| **The node reads its speed from its saturated link, and only idle neighbors test** | Chosen. |

A link is saturated if the empty echoes of three peers all take 50 ms, apart from the node's own CPU time. After three such samples it asks its neighbors. Each sends one large echo, to a peer whose empty echo
has just returned in time, and then pauses for 20 times the test's duration. That one condition replaces both exceptions.

Small messages can saturate a healthy link that has a packet limit, so each counts as 8 KiB more. That is by reasoning, for machines that take 250 µs for a packet.

An eviction during a saturation used to count as a verdict, which caused false stragglers. It is deleted, since a [saturated node is no longer evicted for silence](congestion-and-silence.md).

## Measurements

`measure_slow_nodes.py link --duration-s 30`, one run each on a loaded host, with flow control:

| Joiner's link | Outcome | Task rate, against that before the join |
|---|---|---|
| 10 Mbit/s, values of 10 kB | Removed after 5.0 s; about 3 s before this change | 101% |
| 100 Mbit/s, values of 100 kB | It stays. | 119% |

## Cost

A slow link whose queue stays below 50 ms is not found. Flow control aims at a shorter queue, so such a link can also still get a test.

## A job of two nodes

A second node behind 10 Mbit/s took 9 to 66 s to leave, and in one of ten runs over a minute. **Wrong guess: page copies.** Its samples showed a constant 1.2 MB/s, and echoes that swept from 3 to 130 ms and back every 3 s:
with a single sender, flow control holds the queue near its target of 40 ms. Each early echo ended the streak, and a verdict needs six samples in a row.

In a job of two nodes, a link now stays saturated for 3 s after a late echo, while its traffic stays within an eighth. Eight runs of the whole test took 9 to 15 s.
Larger jobs keep the strict rule, although a fifth node stayed for over a minute in about one of twelve runs at a load average of 100, with echoes that also swept across the limit of 50 ms. On a loaded host a steady load with two late echoes could make a healthy node a straggler. The verdict on a pair also needs mostly idle workers.
