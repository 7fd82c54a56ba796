# The recorded results of set-up code had no limit

## How it showed

A model found it by reading.

## Cause

Each step kept its whole result on all replicas, so 1,000 reads of a register of 16 MiB took 16 GiB on each.

## Fix

R105: beyond 128 MiB of records in a shard, a result above 64 bytes is recorded as its hash. A repeated step gets the object's current state
if that has this hash, and otherwise `too_large`.

## Cost

Set-up code that gets more than that from one shard, changes the objects afterwards, and runs twice, fails.

## Test

`SetUpSteps.LargeResultsTakeBoundedMemoryAndAreRepeatedExactlyOrRefused`.
