# `check` compared the keyed spawns of different tasks

## How it showed

A model that tested e21c171 found it. A correct search pruned by a `Cache`, and called both `spawn` and `spawn_unique`. `check` failed with "a repeated
task has called `spawn_unique` with another key". Pruning by a `Table` of results failed in the same way.

## Cause

`RepeatingBag` compares the records of a batch of N tasks with those of its repetition. The rolled-back execution has empty caches, and the repetition
has the entries of the round, and the table entries of that execution. So it prunes more, and its N tasks include some that the first execution never ran.

## Fix

A difference is no error in a batch of several tasks that has used a cache or updated an object. The rest of the round then has batches of one task,
whose records are comparable. Skipping the comparison for every search with a cache would have lost the detection of random spawns there.

## Cost

Only searches that were refused before pay for the single tasks. [A further pass](check-discards-spawn-mismatch.md) compares the tasks of that batch.

## Tests

`RepeatedSpawns.MayFollowTasksThatACachePrunes` and `MayFollowTasksThatATablePrunes`. `MustHaveTheSameKeysInASearchWithACache` covers the detection.
