# A task of 2 GiB gets healthy nodes evicted

## How it showed

A model suspected it. `value-search --task-count 1 --task-size 2202009600 --task-us 8000000` on three nodes stalled their network threads for up to
11 s, with four evictions, and finished after 51 s. A task of 500 MiB caused no stall. Each ran once, on a loaded host.

## Cause

By reading: a chunk is never divided, so the network thread copies all of it into one log entry, and again into the payload of a transfer.

## Fix

| Option | Verdict |
|---|---|
| Fragments of a chunk in checkpoints, transfers and captures | Not built. It changes the protocol and the snapshot format. |
| A fixed limit | A saved job with a larger task could never finish. |
| **A limit of 256 MiB for each second of the lease** | Chosen. The default allows the 500 MiB that caused no stall. |

A worker checks each chunk before it publishes, so no network thread sees a larger one. The job fails with `task_too_large`, and resumes under a longer lease.

## Cost

A job on one node, which evicted nobody, has the limit too, and so has a bag that is always one chunk: a `Fold` of depth 600 with states of 1 MiB now needs a lease of 3 s.
A task that ends before any publication contains it is not refused, and one that the monitor thread finds is reported when the running task ends.

## Test

The limit did not prevent all evictions, and [was replaced](large-data-evicts-nodes.md), together with its test, which required the failure for 300 MiB and a lease of 250 ms.
