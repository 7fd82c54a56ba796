# Congestion and silence: a lease is counted in round trips (R250)

## Problem

On 200 real machines, without a fault, a closure evicted healthy nodes 1,199 times in 80 s and never finished. Pings waited in the queues of the job's traffic, and each eviction caused copies.
Every view had one voter: six candidates had to answer together, and a silence of 750 ms, or a join that changed the candidates, restarted the confirmation of all. That voter's leave ended a second run.

## Options

The prototypes ran once each, for 45 s, on 64 nodes of one host whose links carry 1,280 packets/s and 16 MB/s. None finished.

| Option | Evictions | Verdict |
|---|---|---|
| Unchanged | 117 | 86 to 170 is noise. |
| Any message is a sign of life | 126 | It also hides one-way loss. |
| A connection for control messages | 156 | It shares the queue. |
| Backoff of probes alone | 154 | |
| Eight leases while congested, or while a tenth of the members is suspected | 0 | Every real eviction under load takes 16 s, and so does that of a lost rack. |
| One stretched lease for all timeouts of a node | Not built | One short round trip would shrink it at once, and turn a long silence into an accusation. |
| Unanswered pings as lower bounds of the round trip | Not built | After a mass failure, the lease would grow faster than the silence. |
| **Silence accrues at a rate that follows the round trips of answered pings** | 0 in 30 s | Chosen. It was measured together with the voters below and [without link tests](link-speed-from-traffic.md). |

That run had seven voters at its first report, after 5 s. It did not finish either: that needs flow control, which also keeps the round trips, and so the lease, short.

With both, a node that was stopped 8 s into that closure was evicted 2.8 s later. No other was, and the result was exact after 59 s. That is one run on a loaded host.

A rate needs no hysteresis. A long sample delays an eviction by at most its own lifetime, which is half a lease and four round trips. Each ping and pong carries its sender's estimate, so
the peers of a hot spot know of its queue.

## What failed

- The first version had 16 round trips in a lease. With queues of 100 ms that stretches nothing, but a full queue drops packets. A coordinator was evicted because TCP's backoff had silenced one of its 63
  connections. A lease now has 32. A broken link has a single witness, so its confirmation takes 64 more.
- I expected the lease to apply again 2 s after a congestion with round trips of 1 s. A quiet link keeps its sample for 5 s, and an eviction within that time took 6.5 s (**simulated**).
- The voters' probes kept their fixed timeouts. A witness counted only after its replies had had no gap of 375 ms for a probe's duration and a round trip. With round trips of 1 to 2 s, a majority rarely did so at once.
  The scenario's three seeds hid that. In 40 seeds with an overload of 125 s, a crashed node stayed a member for over 32 s in 17, and until the end of the overload in three. The gap and the probe's duration now grow
  with the witness's slowdown, and all 40 evictions take 5 to 20 s (**simulated**).

## Voters

Candidates that have answered since their own nomination are proposed after one retry interval, if they make no smaller set. A version that also used these older answers for a complete set saved a few
pings, and was dropped because the recent confirmation is stricter.

## Pings

A stream that was overdue made its peer a frequent neighbor, with three pings a second. Such a link now gets one ping after half a lease without a round trip, and each acknowledgement of bulk data is one.

With 64 nodes on three CPUs, 256 shards and 20,000 accumulators, a CPU shortage of 6 s used to last: 5 to 10 s later each node sent 798 to 968 TCP segments per second, against 142 before it. A prototype that limited
the probes of all shards had 137, 139, 154 and 422. With these pings and flow control's one probe for each peer, two runs on a loaded host had 146 and 160, against 179 and 182 before the shortage.

## The simulator

It had no packet rate, and control messages bypassed its queues. With `QueuedLinks` it shows the collapse (**simulated**, one seed):

```sh
lifeline-simulator study --nodes 32 --workers 1 --tasks 400000 --keys 20000 --record-padding-bytes 4000 \
    --link-bytes-per-second 2e6 --link-segments-per-second 600 --report-interval-s 10
```

| Protocol | Outcome | Messages per second of the busiest node |
|---|---|---|
| 7f20d8b | No task ran between 40 and 60 s, when the study was stopped. | 3,600 to 4,800 |
| With flow control and these changes | Exact after 40 s. Pings and pongs are 12% of the messages. | 190 to 300 |

The old protocol stalls there without an eviction. The model lacks the transport's stall timeout, which is my guess for the difference. Four of the eight `Overload` scenarios fail with that protocol. The others
guard the eviction of silent nodes, or are too small for a collapse.

## Reports

A report waited 10 µs for each member at every level of the tree. A limit of 2 ms cut 200 joins among 2,000 nodes from 258 to 135 ms, and 200 leaves from 440 to 150 ms (a prototype, **simulated** with measured CPU times).

## Limits

A node that stops for a lease while all round trips were short cannot be told from a paused one. Neither can a queue that grows from nothing to a lease within one heartbeat.
