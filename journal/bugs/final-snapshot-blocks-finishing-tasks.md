# The final snapshot blocked the calls of the tasks that it waited for

## How it showed

A model that tested 0.4.0 found it. With a notice every 6 s, a job of 30 steps with a table executed 32 steps in four runs, and saved none.

## Cause

Homes held every request once a final snapshot had started (R20), although a second snapshot was to save the tasks that leavers finish.

## Fix

Homes execute the requests of members while the latest snapshot has a finishing leaver. Clients still wait. If the second snapshot fails, the restart undoes
those updates together with their tasks.

## Cost

None.

## Test

`test_task_completes_its_calls_when_every_node_leaves`.
