# A late replacement lost clients' updates

## How it showed

A model that tested e13a3b1 found it. All three nodes got their notice and saved a final snapshot. A replacement joined 7 s later, and
clients were answered again. Its copies missed the notice, the run lost shards, and with them 2,333 of 3,165 acknowledged increments.

## Cause

The run stopped being final as soon as one member stayed, although that member held nothing yet.

## Fix

R79: `View::is_vacating` becomes true when all members are leaving, and stays true until each shard has a staying replica and the staying
voters are a majority. Until then the final snapshot stays final, and clients wait even if it has failed. If the leavers reach 95% of their
notice first, they suspend the run, and the replacement resumes the job from that snapshot.

## Rejected

Holding clients whenever some shard has only leaving replicas needs no state in the view, but stalls them in every large reclaim, and
protects nothing there: no snapshot holds their earlier updates.

## Cost

The replacement's workers and the clients wait for one copy of every shard.

## Test

`ClientRules.R79*`.
