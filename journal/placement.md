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
