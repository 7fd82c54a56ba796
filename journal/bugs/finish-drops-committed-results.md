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

A new kind of chunk, with 9 more bytes. Release 0.4.0 refuses it with a `DecodeError`.

## Chunks of 0.4.0

The old kind has no size, so only the user's `decode` finds its result. The first fix still dropped it, if a resumed job finished its round before a worker had published for that chunk.
The primary now loads such chunks into a bag in the background, in a worker process if the search has those, and drops them together with that bag's result.
An accumulator cannot do that, because the type of the bag may depend on the constructed search. A conversion at the load would miss the chunks in outboxes.
At first it also took kept key records for such chunks, since those begin with no kind; 5 of 200 seeds of `FinishedRounds.PassAllChecks` failed.

## Test

`test_finish_keeps_the_results_of_the_tasks_before_a_long_one`, `FinishRules`, `WorkerPool.ExtractsTheResultsOfChunksOfRelease04` and `FinishedRounds.PassAllChecks`.
