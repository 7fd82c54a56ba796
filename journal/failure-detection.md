# Failure detection: round trips between the nodes that can block each other

## Problem

The detector must evict a crashed node within a lease and 500 ms, never evict for a pause shorter than the lease,
see one-way loss, and cost a small part of 1% of a core on one-core machines.

## Options

| Option | Verdict |
|---|---|
| One-way heartbeats | A coordinator with inbound loss is still heard, so nobody takes over and no view is decided. |
| Heartbeats that echo the peer's latest stamp | Sees one-way loss with half the messages of ping and pong. But the evidence is up to two intervals old, so a pause of 1.6 s could evict; and both ends must agree on who their neighbors are. |
| Ping and pong | Chosen. Silence counts from the first unanswered ping, so a pause below the lease never evicts, and detection takes at most the lease plus one interval. Any node can watch any other for a while. |

These were compared by reasoning only.

Lifelines are not watched, because they are soft state. A node watches its tree edges and the other end of each of
its replication links, about six peers, where the hypercube would add eleven at 2,000 nodes. A link with an
unacknowledged transfer is watched from its first retry on. All pings of a node share one tick.

## A lost majority

Only the neighbors of a dead node notice its death. If the voters are lost, the other nodes would exit ring by ring,
one recovery timeout after another. So each pong carries the time since a voter last reached a majority. The age is
counted from the ping's send time; counted from the pong's arrival, two nodes would renew each other's evidence by
the network delay on every exchange.

## Broken links (R4)

The starting design moves the primary when a link report would shrink a set below two. That repairs a set of three
with one broken link, but not a set of two, since every commit needs that link whichever end is primary. Instead the
coordinator evicts the endpoint with the most broken links, counting those whose other end it has already evicted.
A node with selective loss therefore goes at its second broken link at the latest, and cannot end up as the only
replica. A node that is fenced repeatedly waits longer before each return.

## Packets cost more than CPU time suggests

The first run on 24 one-core virtual machines (16 nodes, a change every 8 s, 276 µs tasks) reached 90.3% efficiency.
The accounts put 8.1% under "preempted": wall time inside tasks beyond their CPU time. The first guess was the network
thread, but it used 0.3% of a core. `sequential` alone loses 1.9% on these machines. The rest was their virtual network,
which spends about 250 µs of the machine's core on each packet, TCP acknowledgements included, and a node handled 210
packets a second.

| Change | Packets that it removes, per node and second (calculated) |
|---|---|
| One exchange serves both ends: a ping confirms that the previous one was answered | half of all pings |
| Only tree edges and the first voter's links are pinged at every heartbeat. Replication links are pinged after half a lease without a round trip, which checkpoints normally supply | about 50 |
| Heartbeat 333 ms instead of 250 ms; checkpoint every 800 ms instead of 500 ms | about 15 |
| Wave retries back off to once per lease | 6 |
| A launcher follows the job only while its machine has no node | 6 |

Together: 29 to 98 packets a second (the voters have the most), 4.9% preempted, and 93.5% efficiency in the same run.
The price: a crash is noticed up to 417 ms after the lease instead of 250 ms, and up to 1.25 s after it if all tree
neighbors crash too.

A peer that has never answered gets a second lease, since the first packet to a peer can take seconds on such a network.

## The coordinator as the only witness

A test on real processes cut the coordinator off from three of its six peers. It kept its majority, took its own
accusation and its own probe for two witnesses, and evicted three healthy nodes, again after each return. Now two other
voters probe a node that the coordinator itself suspects. If they reach it, the case is a broken link, and the
coordinator is an endpoint like any other: at its second broken link it proposes its own eviction.

## A returning process had no history

The count of past broken links was kept by node id. A member with three broken links was evicted, joined again under a new id, and this
time had only one of them in use. Its peer, the coordinator, had that link and the earlier one, so it evicted itself. A test on real
processes caught it once. The history is now kept by process nonce, for both endpoints, and counts distinct peers for 30 leases.

## The coordinator's own outage

The coordinator now notes every moment at which no majority of the voters answers it, with or without an accusation. The price: for a quarter
of a lease afterwards it evicts no silent node, though still one that refuses connections. A confirmation no longer clears a silence of a
heartbeat or more, so one lost ping on an infrequent link can cause a brief suspicion, but no eviction.

## A missing reply is no evidence

That check failed in turn (simulator.md, seed 3091399): a coordinator cannot see an outage that began less than a third of a lease ago.

| Option | Verdict, by reasoning |
|---|---|
| A longer probe | Delays every eviction, and two outages can still enclose it. |
| A round trip to the voters before the proposal | Their delayed answers can arrive just before the suspect's. |
| A majority of the voters reports the suspect silent | Chosen. A healthy node is then evicted only if most voters have a fault. |

It replaces the outage check. The coordinator asks only about suspects that do not answer it, in one request per voter and retry interval,
and not about those that refuse connections. A vote counts once the voter has replied for a quarter of a lease, so that nobody is evicted when
the whole network returns. By calculation the votes are complete 15/16 of a lease after the first unanswered ping, before the accusation. The
price, not measured: every voter dials every silent suspect.

A broken link now needs three replies in which the accuser repeats the accusation, each after a new answer of the suspect to someone else.
That closes the same gap by reasoning; no seed or scenario showed it.

## A coordinator with short stalls

In seed 4458, two crashed voters stayed in the view until two more had crashed. The coordinator stalled repeatedly, too briefly for a takeover.
Each stall above a heartbeat looked like a gap in its witnesses' replies, so their votes never counted. A gap is now measured in unanswered requests, and
in time only beyond the takeover timeout.

Seconds from a silent crash to the eviction, with 9 nodes and a coordinator that is starved for 14 s (**simulated**, 300 runs each; p50, p99, max):

| Stalls of up to | Before | After |
|---|---|---|
| 0.7 s | 8.39, 14.63, 14.63 | 2.30, 3.31, 3.44 |
| 1.0 s | 3.91, 14.38, 14.63 | 2.57, 5.79, 7.10 |
| 1.6 s | 2.15, 5.36, 8.69 | 2.15, 4.95, 5.36 |

A view at each takeover, to keep the predecessor from resuming, changed none of these figures and was dropped. The remaining delay comes from stalls of
0.75 to 1.08 s: the coordinator discards its observations, while its successor has not yet seen a ping go unanswered for 0.75 s. Handing over after
one's own stall would close that. I did not build it, because on a large cluster the role itself causes the stalls, and I could not measure there.

## A short outage of one node evicted another

One record had a healthy node evicted while another lost its outbound packets for 1.5 s, during a crash and a join. Its logs were gone, so
this is a reproduction and no trace. On real processes in network namespaces, 430 such steps on 4 to 10 nodes evicted nobody. Neither did
5,999 simulated ones. My guess was a race between the three events, and it was wrong.

The simulator lacked the time that TCP needs after the loss: up to a heartbeat for the next ping and a quarter of a second for the next dial, or a
keepalive interval for a handshake that the loss has cut in half. With a random extra time for each link, two causes appeared:

- The crash leaves a job of three with one voter, until the joiner is a voter too. That voter's probe is a majority, so it evicted the peer
  whose link recovered last. A node that hears from nobody for half a lease now treats that as its own outage, and restarts the other silences
  at the takeover timeout when the first answer arrives.
- The last link to recover is a broken link with one history entry at each endpoint. The tie went to the higher id, which is often the joiner. It now goes
  to the endpoint with more links that were suspected in the last three leases.

Runs with a healthy node evicted (**simulated**, 3 to 10 nodes; the two changes were not measured apart):

| Extra time for each link, up to | Before | After |
|---|---|---|
| 0.6 s | 3 of 5,999 | 0 of 3,000, which had no failure before either |
| 1.2 s | 141 of 3,000 | 8 |
| 2 s | 238 of 3,000 | 25 |

In the remaining eight, a link was down for 1.9 to 2.7 s, and either the only voter had the fault, or the coordinator had changed and lacked the history.

## The remaining outages (R50)

I rebuilt that sweep: 3 to 10 nodes, a crash, a join, and one node that loses its inbound, outbound or all packets for 1.5 s plus up to 1.2 s for each link. Runs of 6,000 with
another node evicted (**simulated**):

| Version | Only voter, three members | Only voter, two members | Wrong endpoint of a link |
|---|---|---|---|
| Before | 6 | 4 | 1 |
| The only voter waits two leases while no peer answers; endpoints report their own outage, instead of the coordinator's history | 0 | 4 | 7 |
| The same, with both kinds of evidence; on a later commit, so the seeds are other runs | 0 | 2 | 1 |

A pong says whether its sender was recently without any answer, so a new coordinator learns of an outage that it did not see. I had expected that to replace the count of suspected links. It
does not: the coordinator's own link to the node may recover too late for a pong.

The remaining endpoint was a new joiner, whose neighbors included both the crashed node and the one with the outage. I did not trace that choice.

The others are jobs of two members whose only link is down for over a lease. The voter cannot tell that from a crash, and cannot evict itself. A longer timeout would only move the
threshold, and delay every recovery of such a job.
