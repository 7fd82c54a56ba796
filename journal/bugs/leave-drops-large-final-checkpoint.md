# A leaver dropped a final checkpoint that took over 100 ms

## How it showed

A model that tested 0.4.0 found it. With a result of 32 MB, five leaves repeated 354 tasks of 10 ms.

## Cause

Unless a task was running, the leaver gave up its task shard after 100 ms, also while its checkpoint was still being encoded or staged.

## Fix

It leaves in two views until the final checkpoint is in the log, where the next primary finds it. A small checkpoint is there at once, so a silent backup delays it no more than before.

## Cost

With a large checkpoint and a silent backup, the leaver keeps its task shard until the eviction, and at most until its deadline for tasks.

## Test

`WorkerStop.LeaverCommitsALargeFinalCheckpoint` and `WorkerStop.LeaverWithALargeFinalCheckpointKeepsItsNoticeDespiteASilentBackup`.
