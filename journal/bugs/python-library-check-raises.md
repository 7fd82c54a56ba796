# The check of libraries raised exceptions

## How it showed

A model that tested 4558818 found it. `numpy.ma.masked` in a script raised AttributeError. On Python 3.14, so did the word `T`, and any annotated class of a module was refused.

## Cause

The code assumed `tobytes`, `vars` and eager annotations.

## Fix

It uses the plain array, tolerates a missing `__dict__`, and neither compares annotations nor needs their values.

## Cost

None.

## Test

`test_node_has_the_definitions_and_a_second_run_has_the_same_job[arrays]`, and the package's tests on Python 3.14
