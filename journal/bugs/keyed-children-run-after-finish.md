# The keyed children of a finishing task ran

## How it showed

A model that tested 0.4.0 found it. 145,281 of 200,000 children counted, and none under `sequential`.

## Cause

The finishing publication sent its key records, and its checkpoint even waited for them. A second path was found during the fix: a publication for a
worker inside a long task included the records of that task, which might call `finish` afterwards.

## Fix

The chunk pool discards the records of the finishing publication and of later ones, since those commit only with or after the finish. The record buffer
remembers where the running task's records begin, and another thread takes only the earlier ones.

## Cost

One comparison for each keyed spawn ([measurement](../stopping.md)). A long task's keyed children now start when it returns, as those of `spawn` do.

## Test

`test_keyed_children_of_a_finishing_task_do_not_run` and `RunningTaskRecords`.
