# Waves under constant churn

**Problem.** Each view cancelled every wave. A table search on 500 machines had views for its whole duration, so it saved no snapshot in 94 s, and took no timeline sample for 66 s.
On one host, 12 nodes with a round trip of 20 ms and four replacements a second reported no result for as long as the churn lasted. After a lease of churn the coordinator paused for 20 ms plus 0.2 ms per member, whatever the round trip.

**Decision.** A wave whose answers stay true outlives views. The others get a pause whose length follows the round trip.

| Wave | Outlives views | Why that is safe |
|---|---|---|
| Snapshot receipts | Yes, from the snapshot's first view on | A committed receipt never changes. The coordinator keeps the union of its waves until it has every shard. |
| Deletion | Yes | Both facts of R15 stay true for each shard. The wave lists the shards that it has visited, and counts only if none is missing. |
| Timeline | Yes | A sum of hashes shows a task shard that was missed or counted twice, and the wave is then repeated. |
| Termination, proven bound, worker stop | No | R9 and R242 need one epoch. |

A member asks the children that it has when the request arrives, replies to the member that asked first, and gives an empty reply to any other. That is the echo algorithm, so a changing tree causes no cycle and no double answer.
The subtree of a member that departs is lost, which each policy detects.

The pause (R60) lasts for three round trips through the tree, from the median of the coordinator's pings, and for at least a quarter of a lease. It comes after each lease in which no epoch was that long.

| Option | Result |
|---|---|
| Only a longer pause, for all waves | Built first. `ConstantChurn` (**simulated**) then ended its jobs, but deleted no shard within the checker's 2 s, because a deletion takes two waves. |
| Double the pause after each cancelled wave | By reasoning: a termination wave waits for the end of the phase, so its cancellation says nothing. From 24 ms, five doublings a lease apart miss the promised 5 s. |
| A pause of up to half a lease, always | On 33 to 53 nodes with 0.04 CPUs each, pings took 100 to 300 ms, and the views stood still for 1.1 to 1.3 s in every 3 s, while leavers waited. The pause is now a quarter of a lease while a leave is overdue. |
| The measured length also for the pauses that an idle coordinator makes in each epoch | At a round trip of 20 ms, views came only every 346 ms, and a leaver needed over 2 s (**simulated**). Those pauses keep their constant length. |
| A pause at any view | With ten joins a second, each pause began at a view with a pending shard (R57), which no wave passes, and no job ended (**simulated**). A due pause now holds the joins back until no shard is pending, for at most an eighth of a lease. |
| Send the tree with the request, so that a parent can adopt the subtree of a departed child | Not built. A repeated wave is simpler, and is needed anyway for shards that move. |

**A hazard found on the way.** A wave reported receipts that were appended but not committed. A successor without such a receipt writes the shard again, and remembers its own extents for reuse (R215), although the manifest names the
first ones. Longer-lived waves would have widened that race, so a member now answers only once its receipts are committed.

**Cost.** Under constant churn, a join or a leave waits for up to a quarter of a lease once, or up to half a lease on a network with long round trips. A snapshot takes one more commit.
