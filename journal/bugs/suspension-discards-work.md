# A suspension discarded all work since the last checkpoint, and every running task

## How it showed

A model that tested 0.4.0 found it. Five runs of 0.6 s saved no task. A task that polled `should_split` ran 5,910 steps in ten runs, of which 592 were distinct.

## Cause

The final snapshot started at once. It forced no checkpoint, and `should_split` stayed false.

## Fix

A wave first stops the workers of every member as a notice does, and the snapshot starts once their final checkpoints are in the logs ([design](../stopping.md)).

## Cost

One wave, and up to 1 s while a task runs that does not poll. `is_leaving` is now true during a suspension.

## Test

`test_suspension_repeats_no_step`, `test_time_limit_saves_the_short_tasks_since_the_last_checkpoint`, `test_suspension_does_not_await_a_task_that_never_splits` and `WorkerStop.Suspension*`.
