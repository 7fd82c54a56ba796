# A task could not pickle a class of the script

## How it showed

A model that tested 4558818 found it. `pickle.dumps` and `multiprocessing.Pool` raised PicklingError in a task.

## Cause

A worker's `__main__` was the package's program.

## Fix

It is a module with the script's definitions, and the globals of its functions.

## Cost

None.

## Test

`test_node_has_the_definitions_and_a_second_run_has_the_same_job[standard_pickle_in_a_task]`
