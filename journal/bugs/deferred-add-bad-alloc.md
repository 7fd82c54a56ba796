# A task's `add` that could not allocate ended all replicas

## How it showed

A model found it by reading, after the [same fix for `apply`](apply-bad-alloc.md).

## Cause

Deferred updates get no trial, and `std::bad_alloc` was rethrown on each replica of the home, and on each primary of the task shard that
combined them.

## Fix

R104: the task shard leaves such updates uncombined. A replica of the home that can still allocate 128 MiB blames the update, and records a
failure, as for any other exception of an `add`. One that cannot is out of memory, and exits as before. Another replica may have applied the
update, so a replica with this failure answers no request. It fails the job if it is, or becomes, the primary. If the job
still runs after four to six leases, the primary has applied the update, and the node exits so that its replica is replaced. Without that, the
replica would count as a backup, and fail the job at any later promotion.

A trial was rejected: it would combine every `add` twice, and does not cover large accumulators.

## Cost

An allocation above 128 MiB that fails only on the primary, or on a backup that is promoted before it exits, now fails the job, instead of ending that node.

## Test

`FailedAllocation.OfADeferredAddFailsTheJobAndEndsNoReplica`, `test_add_that_no_replica_can_allocate_fails_the_job` and
`test_backup_that_alone_cannot_allocate_an_add_exits`.
