# A moved array subclass lost its attributes

## How it showed

A model that tested 4558818 found it. Two workers gave 42,257 to 52,184 for 177,147.

## Cause

The inherited `__reduce__` omits `__dict__`.

## Fix

`reduce_object` adds the attributes to an inherited reduction. The first tasks of each type are compared with their copies, which names what a user's own reduction omits.

## Cost

[Tasks by value](../python-tasks-by-value.md) has the cost.

## Test

`test_copy_keeps_the_attributes_of_a_subclass_of_an_array`, `test_task_whose_reduction_loses_an_attribute_is_refused`
