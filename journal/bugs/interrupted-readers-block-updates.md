# Interrupted readers blocked large updates for minutes

## How it showed

A model that tested the first fix found it. Twenty times, SIGPIPE ended a client with 20 pending reads of 1 MiB. A `compare_exchange` of
that register then waited for five minutes. This was a regression of the [budget for kept replies](exited-clients-exhaust-replicas.md).

## Cause

Results of reads were kept until the whole budget of 32 MiB was full, and an update with a large result waits for room in it.

## Fix

Results that are harmless to repeat get only the first 16 MiB: a large one that would exceed them is not kept, and batches end at 4 KiB from
there on.

## Cost

Batches become small at 16 MiB of unacknowledged replies instead of 32. Clients that die with 16 MiB more of unacknowledged results of
updates still delay such updates until their sessions expire, since a retry would need those results.

## Test

`LargeReplies.UnansweredReadersDelayNoUpdate`.
