# The comparison missed the root and most of a list

## How it showed

A model that reviewed 4558818 found it. A search that read the caller's state was refused alone, and accepted as the second of a list. State that only the root read was missed too.

## Cause

Only complete subtrees of the first search were compared.

## Fix

Up to eight searches of a list are compared: the first of each class, and evenly spaced ones. The first tasks from the root are compared too, from the other end of the tree.

## Cost

[The comparison](../caller-comparison.md) has it.

## Test

`test_later_search_of_a_list_is_compared`, tests/python/test_first_tasks.py
