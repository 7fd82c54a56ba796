# Constants were loaded before their class

## How it showed

A model that tested 4558818 found it. `self in DEFECTS` was false in a frozen dataclass of the script: 524,288 paths for 131,072. A list of named tuples could not be loaded.

## Cause

cloudpickle loads an empty class, then its methods with their globals, and sets the members last. The constants were hashed by `object.__hash__`.

## Fix

A pickle has stages: empty classes and functions, their code, data without instances, and then the rest in the script's order. A new process looks up each key.

## Cost

[The transfer](../python-transfer.md) has the cost.

## Test

`test_node_has_the_definitions_and_a_second_run_has_the_same_job[constants_of_their_own_class]`
