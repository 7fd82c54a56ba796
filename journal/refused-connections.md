# A refused connection is no proof of an exit

## Problem

`ECONNREFUSED` counted as the exit of a process. The coordinator evicted the node at once, the view kept no frozen holder for its
shards, and a node that half of the voters refused ended its run. A firewall's `REJECT` causes the same error. So a reload of the
rules evicted a healthy node, and a few seconds of it on three replicas restarted the job from its snapshot.

## Options

| Option | Verdict |
|---|---|
| Ignore refusals | Every crash then costs a lease, and the loss of a shard the recovery timeout. |
| Read the ICMP error with `IP_RECVERR` | Built. It identifies the default `REJECT`, which then looks like `DROP`. It cannot identify `--reject-with tcp-reset`. |
| A refusal by a majority of the voters | On paper: a firewall on the node's own host refuses them all. |
| A reset while no data is unacknowledged | On paper: a firewall also resets in reply to a pure acknowledgement. |
| A lock in the job directory | On paper: exact, but it puts the file server into every eviction. |
| **A FIN on an established connection, followed by a refusal (R30)** | Chosen. No packet filter sends a FIN. |

One FIN to any member is enough, since that member dials again and reports both facts, and the coordinator adds its own refused dial. A bare
refusal still counts as a silence of the takeover timeout, so the next voter coordinates at once; that costs nothing if it is wrong.

A node ends its run early if half of the voters refuse it and any neighbor has closed a connection. Requiring a FIN from each voter would
fail on a large cluster, where few nodes have connections to them. With the weaker rule, the nodes that end the run supply the FIN to their neighbors.

## A busy process sends no FIN

The kernel resets each connection of a dead process that has unread data. I had guessed that some connection is nearly always empty, and the crash
tests agreed, because their jobs send little. A job whose tasks all use a table proved that wrong. So each node now keeps two *sentinels*: second
connections to random peers, on which nothing is ever sent. They are dialed after a quarter of a second, off the path of a join.

Milliseconds from SIGKILL to the eviction, 15 kills each on 3 and 6 nodes, on a loaded host:

| Version | Below 110 ms | At the lease |
|---|---|---|
| Any refusal counts | 30 | 0 |
| A FIN and a refusal | 4 | 26 |
| The same, with sentinels | 30 | 0 |

A crash still costs a lease if every member that had a quiet connection to the process crashed with it.

## A live process sends FINs too

`test_rejecting_firewall_is_no_crash[True]` once evicted a live node as "exited". My first guess was `EPIPE`, which the transport takes for a FIN. It was
wrong: the kernel gives `ECONNRESET` to the first call after a reset, and the transport keeps that error. A log of every reported close showed the cause. In 32 of 48
starts of five nodes on two CPUs, two nodes dialed each other at once and closed one connection by agreement. That counted as a FIN until the next pong, up to a
second later. None of the 48 had the firewall start within that window.

A firewall rule that the joiner's own first FIN arms, for 0.9 s, evicted it in 3 of 18 starts, and in none of 18 after the fix.

Idle closes, handshake timeouts, protocol errors and `drop_connection` also sent a FIN. Ignoring agreed closes alone would leave those, and would hide the exit of a
leaver. So the sender now decides: a transport that continues ends a connection with a close frame or a reset, and one that shuts down sends an exit frame or a bare FIN.
