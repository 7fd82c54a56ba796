# `set.pop` ignored the caller's order

## How it showed

A model that tested 4558818 found it. A node popped 16, and the caller 3.

## Cause

`OrderedSet` overrode only `__iter__`.

## Fix

It has `pop`. The copy of a spawn has the hash table of its source.

## Cost

`pop` of such a set takes linear time.

## Test

`test_node_has_the_definitions_and_a_second_run_has_the_same_job[sets]`
