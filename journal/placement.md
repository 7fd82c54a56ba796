# Placement of replicas

## Problem

Sets must be spread over racks, change rarely, and keep every node's connections few, through joins of 200 nodes,
shrinking to one node, and racks that arrive one after another.

## Options

- **A backup list per node, which all of its shards follow.** Few distinct sets. But when a primary leaves, its shard
  must be copied to both backups of the new primary: twice the traffic inside the notice.
- **Hashing.** Stateless, but joins move existing sets, and it cannot keep the creator's choice of a home.
- **Sticky sets with a target.** Chosen. Each view keeps the holders that still fit, fills the rest, and prefers the
  backups of the primary's own task shard. One function covers joins, leaves, crashes, spreading and balancing.

## Cases that needed a rule

| Case | Without a rule | Rule |
|---|---|---|
| Shrink to one node, then grow | That node stays in every set. | A member with more than twice the mean plus three replicas is replaced. |
| One node of a new rack arrives first | It backs up every shard. | Domains that together hold under an eighth of the nodes are not required. |
| 200 joiners have no replicas, so they back up each other | Three joiners with the same broken network lose a shard and end a healthy run. | A new shard has one member that joined at least one and a half leases ago. |

The coordinator's messages are proportional to the change, but its CPU time per view is O(N log N), because it plans
on a copy of the view. It therefore batches requests for 20 µs per member.

## A joiner behind a silent node

The simulator showed a joiner that got work after 2.24 s, against the promised 2 s. A node had just crashed silently, and the
joiner's shard could not serve before the eviction. Three changes close this:

- The first primary of a new shard serves at once, since all logs are empty. This also saves every such joiner a round trip.
- A joiner that waits half a lease for a spare shard gets one with other replicas, or a new one. New ones stop at twice the
  node count, so the shard count stays bounded.
- A joiner's only lifeline can be the silent node, so it also asks random victims until its first chunk arrives.

A victim must still commit the transfer. If the silent node backs up every victim, as in a cluster of three or four, no
work moves before the eviction. silent-joins.md closes that case and several others.
