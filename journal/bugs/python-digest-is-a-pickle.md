# The digest was the hash of a pickle

## How it showed

A model that tested 4558818 found it. An edited enum in a set got the stored result, 96 for 128. An unchanged script was refused if it had a TypeVar, a function as a dataclass's default, a set of records, padding in an array, a cKDTree or a Numba function. A set of integers with 15,000 bits raised ValueError.

## Cause

The pickle had random ids, addresses and padding, and a set was replaced by the `repr` of its elements.

## Fix

The digest is the hash of a description, and a refusal names the first part that differs.

## Cost

[The transfer](../python-transfer.md) has the cost.

## Test

`test_node_has_the_definitions_and_a_second_run_has_the_same_job`, `test_job_directory_names_the_edited_part`
