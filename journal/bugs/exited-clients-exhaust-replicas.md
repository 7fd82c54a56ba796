# The sessions of exited clients exhausted all replicas of a shard

## How it showed

A model that tested e13a3b1 found it. A loop started `lifeline client` once for each read of 1.6 MB. Each replica grew by 1.9 MB per client,
and all three died at the 496th.

## Cause

A session kept its last replies until its next batch, or for 150 leases.

## Fix

R82 has two parts. A sender that has nothing else to send acknowledges replies of 4 KiB or more, and a client does so before it exits. For
senders that die first, a shard has a budget of 32 MiB. Above it, a batch ends at 4 KiB of results. A larger result that is harmless to
repeat is sent but not kept: a retry gets a partial reply, and the operation runs again. An update with a larger result waits until the
budget has room. So no reply that a retry needs is dropped.

## Rejected

Closing the oldest sessions, or those whose connection has closed, turns the retry of a live client into `unknown_session`.

## Cost

An acknowledgement is one more log entry. While dead clients fill the budget, which lasts until their sessions expire, batches on that shard
are smaller, and a successful `compare_exchange` or a user's update with a result above 4 KiB waits.

## Test

`LargeReplies.IdleClient*`, `UnansweredReaders*` and `UpdatesWithLargeResults*`, and
`test_memory_of_the_replicas_stays_bounded[one_client_each]`.
