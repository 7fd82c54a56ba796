# A table that was filled at full speed outgrew the founder

## How it showed

It was a documented limit. With 12 nodes of 200 MiB and a table of 150 MB, the largest node peaked at 371 and 449 MiB in two runs.

## Cause

The founder holds every object shard until the joiners have their copies, which takes about a second. Meanwhile it executed the updates of
all nodes, and queued up to 256 MiB of further ones.

## Fix

R107: a node with over twice its share of the object replicas executes updates at a sixteenth of its memory limit per second, and queues
large requests for two seconds of that. Senders repeat what it drops. A founder that is alone does the same for its first 3 s.

## Failed attempt

Pacing every primary at all times also kept the limit. But a small node then slowed all tasks for the whole run, and filling a single node
took five times as long.

Queueing for one second instead of two did not lower the peak: 132 to 201 MiB in eight runs.

## What stays open

The largest node peaked at up to 175 MiB in 15 runs. The requests in transit and the copies in the workers' threads are not bounded by the limit,
so the margin is small, and more workers or larger values can exceed it.

## Cost

None once the shards are spread. Before that, a node with 4 GiB executes 256 MiB of updates per second. Deferred updates are not paced, and
neither are those of a large primary with a small backup.

## Test

`test_table_that_is_filled_at_full_speed_fits_while_nodes_join`. It fails from 300 MiB, and a peak above 200 MiB is an expected failure.
