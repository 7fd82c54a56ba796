# `check` rejected equal spawns

## How it showed

A model that tested 4558818 found it. It reported that a repeated task had spawned another task.

## Cause

A pickle shows whether equal strings, tuples or dtypes are one object, which a decoded parent changes.

## Fix

Equal immutable parts become one object before a task is pickled.

## Cost

One copy for each pickled task.

## Test

`test_check_accepts_equal_spawns_whose_parts_are_shared_otherwise`
