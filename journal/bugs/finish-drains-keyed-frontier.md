# A finished round moved its whole frontier before it dropped it

## How it showed

A model that tested 0.4.0 found it. The result came 12.8 s after the last task of an 18 s search, on links of 250 Mbit/s.

## Cause

Partitions released each pending task to a task shard, which replicated it twice and then dropped it. The finishing worker also published its whole stack.

## Fix

In a finished round, one entry drops a partition's pending tasks, senders discard their records, and partitions refuse further ones. The finishing
publication has no bag. No shard is deleted until the next phase, so every snapshot that lacks tasks has the shard that committed the finish.

## Cost

One more field in the command of a partition. Its stored form is unchanged.

## Test

`WorkerStop.FinishMakesPartitionsDropTheirPendingTasksWithoutReleasingThem`.
