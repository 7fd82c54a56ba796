# `finish` dropped results that had committed

## How it showed

A model that tested 0.4.0 found it. The result was about 650, although an accumulator and the statistics counted all 100,000 tasks.

## Cause

A publication for a worker inside a long task puts the result of its earlier tasks into the long task's chunk. A finished round dropped that chunk.
The simulator had no such chunks, and accepted any result after a finish.

## Fix

The chunk now ends with the size of that result, so a shard extracts it without user code, and merges it in the entry that drops the chunk.
The simulator's workers make such chunks, and its checker requires the result to equal the committed tasks, which the statistics count independently.

## Cost

A new kind of chunk, with 9 more bytes. Release 0.4.0 refuses it with a `DecodeError`. The old kind is still loaded, but has no size: if a job that 0.4.0 saved
finishes its round before a worker has taken such a chunk and published, that result is still dropped.
Its position is known only after the user's `decode` has read the bag, and a shard runs no such code: in a search with worker processes, the node must not. `ResultOfAChunkOfRelease04IsKeptByFinish` is the expected failure.

## Test

`test_finish_keeps_the_results_of_the_tasks_before_a_long_one`, `FinishRules` and `FinishedRounds.PassAllChecks`.
