# A task shared a list or an array with its parent

## How it showed

A known issue of 0.4.0: a change after `spawn` or `yield` reached the child. `spins[:]` gave -4.79 for -14.70, and passed the guard against reused buffers.

## Cause

A task was a pointer to the parent's object.

## Fix

`spawn` and `yield` copy what can change. The guard is gone.

## Cost

[Tasks by value](../python-tasks-by-value.md) has the cost.

## Test

`test_parent_may_change_what_it_has_passed_to_a_child`
