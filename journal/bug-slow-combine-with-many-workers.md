# A slow `combine` on 32 workers makes leavers miss their notice (open)

## How it showed

A model that tested [the bound on the backlog of merges](bug-slow-combine-backlog.md) found it. With 32 workers and a `combine` of 40 to
60 ms, five of six leavers exited 1 after 10 s, and an `add` lagged by 30 s. The code before that bound is worse.

## Cause

By reading: the backlog is tested only between checkpoints, and one checkpoint holds up to 16 deltas per worker, which is 512 merges. The workers'
pacing has no sample of the merge time when a node starts.

## Attempts

None. A remedy to try is to limit a worker's pending deltas by their merge time.

## Test

`test_node_with_32_workers_and_a_slow_combine_leaves_within_its_notice`, an expected failure.
