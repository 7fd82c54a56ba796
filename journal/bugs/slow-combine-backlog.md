# A slow `combine` made leavers miss their notice

## How it showed

A model that tested 0bfb166 found it. With a `combine` of 20 ms on a result of 12 bytes and 16 workers, a leaver exited 1 after its notice.

## Cause

Each worker published about 25 deltas per second, and each is one merge on every replica. Both the rate of the deltas and the backlog of the
merges were bounded by bytes only, so the backlog grew with the run. A handover waits for all of it.

## Fix

R108: a process times three small merges of each batch, and keeps the median of the last three. Workers space their periodic deltas so that
merges take half of a replica's time, and a checkpoint waits while a second of merges is pending.

## Cost

A worker publishes at most once in twice the time of a merge times the node's worker count. With a slow `combine`, a crash repeats that much
work, and an `add` is visible that much later.

## Test

`test_node_with_a_slow_combine_leaves_within_its_notice`.
