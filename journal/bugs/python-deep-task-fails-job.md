# A deep task failed the job

## How it showed

A model that tested 4558818 found it. States with a link to their parent raised PicklingError at the first checkpoint, at a depth of 600.

## Cause

A pickler recurses, and workers had the default limit.

## Fix

Nodes get the caller's recursion limit. After a RecursionError, a pickle or a copy is repeated on a thread with a stack of 512 MiB. Python 3.12 and 3.13 have a fixed limit for C calls, which stays.

## Cost

A thread for each such pickle.

## Test

`test_task_may_be_a_long_chain`, `test_node_has_the_definitions_and_a_second_run_has_the_same_job[linked_keys]`
