# Unchanged instances lost their identity

## How it showed

A model that tested 4558818 found it. `site is self.sites[0]` counted 11 closed walks for 342 if the sites were linked dataclasses. Instances with a strided view, or in an array of objects, were copies too. A ring of 144 sites failed the job with a RecursionError.

## Cause

A task carried the state of every object that it reached, and the receiver compared pickles, which differ for equal states.

## Fix

The sender compares each object with its snapshot, without recursion, and an unchanged one is only a reference.

## Cost

[Tasks by value](../python-tasks-by-value.md) has the cost.

## Test

`test_moved_task_holds_the_unchanged_objects_and_functions`
