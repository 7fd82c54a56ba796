# Unacknowledged results delayed large updates for 150 leases

## How it showed

It was the recorded cost of [an earlier fix](interrupted-readers-block-updates.md). A model that tested 5e731dd also reached it by
resuming a job whose snapshot held such results.

## Cause

A session kept its replies until it expired, however many updates waited for that memory.

## Fix

R82: while the budget is full, sessions with large replies expire after eight to ten idle leases.

A model then showed that live clients which received 12 MiB at 4 Mbit/s lost their sessions too. So a client that waits for a reply renews its
session every two leases, with an acknowledgement of nothing.

## Cost

A client that is silent for that long, while the budget is full, gets `unknown_session`. No update is repeated: a client reports that error,
and the calls of tasks and of set-up code are harmless to repeat.

## Test

`LargeReplies.KilledWritersDelayUpdatesForAtMostTenLeases`, and `RestoredSessionsExpireAndTheirUpdatesAreNotRepeated` for a shard that was
restored. Both run on the state machine; the resume was not repeated on real processes.
`ClientThatReceivesItsResultSlowlyKeepsItsSession` covers the renewal.
