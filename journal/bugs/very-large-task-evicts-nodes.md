# A task of 2 GiB gets healthy nodes evicted (open)

## How it showed

A model suspected it. `value-search --task-count 1 --task-size 2202009600 --task-us 8000000` on three nodes stalled their network threads for up to
11 s, with four evictions, and finished after 51 s. A task of 500 MiB caused no stall. Each ran once, on a loaded host.

## Cause

By reading: a chunk is never divided, so the network thread copies all of it into one log entry, and again into the payload of a transfer.

## Why it stays open

Checkpoints, transfers and captures would each need fragments of a chunk, as partial results have. That changes the protocol and the snapshot
format, and was not attempted. A `Constant` or an `InputFile` holds large data in pieces.

## Test

`test_very_large_task_evicts_no_node`, an expected failure. It scales the case down to 300 MiB and a lease of 250 ms.
