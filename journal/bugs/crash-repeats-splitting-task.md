# A crash repeated all of a long task that polled `should_split`

## How it showed

A model that tested 0.4.0 found it. One kill after 20 s repeated 19.6 s of work.

## Cause

`should_split` was false while no worker was idle, so no checkpoint or snapshot had any step.

## Fix

It becomes true at a checkpoint, once the task has worked for 0.5 s and for ten times its preparation ([design](../stopping.md)).

## Cost

A fourth load for each call, and one reading of the clock for each batch that polls. Such a task splits about once a second.

## Test

`test_snapshot_has_the_steps_of_a_busy_worker` and `test_task_with_a_long_preparation_does_not_split_before_it_has_worked`.
