# Repeated set-up code ran steps again on a chosen home

## How it showed

A model that tested e13a3b1 found it. Set-up code did `create(this_node)`, `read`, `destroy` and `create(this_node)` on an accumulator that
existed without a chosen home. After a crash during that code, the job finished with 64 instead of 128.

## Cause

A step is recorded on the shard that ran it. In the repetition, the sender learned at once of the home that the last `create` had chosen,
and sent the first steps there, where they had no record.

## Fix

R86: every step of set-up code goes to the shard of its name first, whatever the sender or the reference knows. That shard has the record if
the step ran before the name was bound, and otherwise names the home. A name keeps its home for good, so both executions take the same path.
Binding an unused name changes no object, so it needs no record.

## Cost

An operation of set-up code on an object with a chosen home takes a second request.

## Test

`ChosenHomes.RepeatedSetUpCodeFindsTheStepsFromBeforeTheBinding`.
