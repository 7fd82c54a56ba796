# Set-up code recorded each large result again

## How it showed

A model found it by reading: 1,000 reads of a register of 16 MiB would take 16 GiB on each replica.

## Cause

Each step kept its whole result, so that a second execution gets the same one.

## Failed attempt

Beyond 128 MiB in a shard, 5529d53 recorded only a result's hash, and answered a repeated step from the object's current state. A model showed
that one leave then fails correct set-up code that reads and rewrites a register of 1 MiB 140 times. A snapshot of that set-up could not resume either.

## Fix

R105: equal results above 256 bytes share one record, which is named by their hash and compared by its bytes. Different results must all be
kept, since nothing else can reproduce them. They count toward the shard's size, and are freed when the round begins.

## Cost

A hash of each such result, and about 60 bytes more for one that occurs once.

## Test

`SetUpSteps.EqualLargeResultsShareOneRecordAndAreRepeatedExactly`.
