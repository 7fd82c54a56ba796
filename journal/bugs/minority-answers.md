# A minority answered clients

## How it showed

A model that tested e13a3b1 found it. A partition cut off the three replicas of a register, with a client, from the other four nodes. They
acknowledged 279 updates, until 28.5 s after their eviction.

## Cause

A shard commits without the voters, and a reply needed only the restart marker in the node's own, outdated view.

## Fix

R80: a reply to a client leaves only once a majority of the voters has confirmed a query that was sent at most half a lease before the
reply's commit, or later. A voter rejects the query of an evicted node. The comparison is with the commit and not with the present, so a
link whose round trip exceeds half a lease still makes progress. No committed state depends on this clock.

## Rejected

The quorum age that heartbeats spread needs no messages. But it is normally up to two leases old with seven nodes, and a stall is subtracted
from it, so replies would continue after the eviction.

## Cost

A home that answers clients exchanges a message with each voter four times per lease. The first reply after a pause of half a lease waits
for one more round trip.

## Test

`ClientRules.R80*`, and `test_minority_with_all_replicas_answers_no_client` on network namespaces.
